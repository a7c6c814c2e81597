package bridge

import (
	"context"
	"encoding/json"
	"strings"
	"syscall/js"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// maxReplyBytes is room for the longest answer, in base64.
const maxReplyBytes = 2 * protocol.MaxAnswerBytes

// Transport reaches nodes with the browser's fetch. It speaks Connect's JSON by
// hand, because net/http and protobuf would double the download.
type Transport struct{}

// request and reply have the fields of all of NodeService's messages.
type request struct {
	Command    []byte `json:"command,omitzero"`
	Query      []byte `json:"query,omitzero"`
	KnownEpoch uint32 `json:"knownEpoch,omitzero"`
}

type reply struct {
	Refusal *struct {
		Code         protocol.Code `json:"code"`
		Message      string        `json:"message"`
		RetryAfterMs uint32        `json:"retryAfterMs"`
	} `json:"refusal"`
	Confirmation []byte   `json:"confirmation"`
	Answer       []byte   `json:"answer"`
	Certificate  []byte   `json:"certificate"`
	Handovers    [][]byte `json:"handovers"`
	Health       string   `json:"health"`
}

func (Transport) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	r, err := post(ctx, node, "Submit", request{Command: command, KnownEpoch: epoch})
	return client.Reply{Confirmation: r.Confirmation, Handovers: r.Handovers}, err
}

func (Transport) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	r, err := post(ctx, node, "Read", request{Query: query})
	return r.Answer, err
}

func (Transport) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	r, err := post(ctx, node, "Status", request{KnownEpoch: epoch})
	return client.Status{Certificate: r.Certificate, Handovers: r.Handovers, Health: r.Health}, err
}

func post(ctx context.Context, node protocol.Node, method string, message request) (r reply, err error) {
	body, err := json.Marshal(message)
	if err != nil {
		return r, err
	}
	controller := js.Global().Get("AbortController").New()
	defer context.AfterFunc(ctx, func() { controller.Call("abort") })()
	url := strings.TrimSuffix(node.Web, "/") + "/tallyline.v1.NodeService/" + method
	answer, err := await(host(), "post", url, fromBytes(body), maxReplyBytes, controller.Get("signal"))
	if err != nil {
		return r, err
	}
	if err := json.Unmarshal(toBytes(answer), &r); err != nil {
		return reply{}, err
	}
	if no := r.Refusal; no != nil {
		return r, &protocol.Error{Code: no.Code, Message: no.Message, RetryAfter: time.Duration(no.RetryAfterMs) * time.Millisecond}
	}
	return r, nil
}
