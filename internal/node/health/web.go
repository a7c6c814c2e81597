package health

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// callWebEvery is the least time between two rounds of calls to the committee's web addresses.
	callWebEvery = 30 * time.Second
	webPatience  = 10 * time.Second
)

// asBrowser trusts this machine's certificate authorities, and makes a new connection for each call.
var asBrowser = &http.Transport{DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10}

// CallWeb asks a node for its status at its web address, as a wallet does, and says why it did not answer there.
// It returns nil for a node that has no such address.
func CallWeb(ctx context.Context, node protocol.Node, epoch uint32) error {
	if node.Web == "" {
		return nil
	}
	reply, err := wire.Carrier(postToWeb).Status(ctx, node, epoch)
	var health api.Health
	switch {
	case json.Unmarshal([]byte(reply.Health), &health) != nil:
		return cmp.Or(err, errors.New("what answers there is not a node"))
	case health.State == api.Retired:
		return errors.New("what answers there is a node that has retired")
	case health.Key != node.Key && health.Key != protocol.PublicKey{}: // A node of an earlier release gives no key.
		return errors.New("what answers there is another node")
	}
	return nil // A node that is not ready refuses, but its address works.
}

func postToWeb(ctx context.Context, node protocol.Node, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(node.Web, "/")+wire.Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := asBrowser.RoundTrip(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return response.Body, nil
}

// webGauges has a series for each node of the committee that has a web address. A scrape starts a round of calls if one
// is due, and shows the round before, so that a dead address cannot make the scrape time out.
type webGauges struct {
	roster   func() *protocol.Roster
	due      rate.Sometimes
	answered atomic.Pointer[map[string]bool] // by the node's name
}

var webUp = prometheus.NewDesc("tallyline_web_up", "1 if the node answers at its address for browsers.", []string{"node"}, nil)

func newWebGauges(roster func() *protocol.Roster) *webGauges {
	g := &webGauges{roster: roster, due: rate.Sometimes{Interval: callWebEvery}}
	g.answered.Store(&map[string]bool{})
	return g
}

func (*webGauges) Describe(chan<- *prometheus.Desc) {}

func (g *webGauges) Collect(to chan<- prometheus.Metric) {
	g.due.Do(func() { go g.callAll() })
	for name, answered := range *g.answered.Load() {
		to <- prometheus.MustNewConstMetric(webUp, prometheus.GaugeValue, oneIf(answered), name)
	}
}

func (g *webGauges) callAll() {
	ctx, cancel := context.WithTimeout(context.Background(), webPatience)
	defer cancel()
	roster := g.roster()
	nodes := roster.Committee().Nodes
	problems := make([]error, len(nodes))
	var calling sync.WaitGroup
	for i, node := range nodes {
		calling.Go(func() { problems[i] = CallWeb(ctx, node, roster.Epoch()) })
	}
	calling.Wait()
	answered := map[string]bool{}
	for i, node := range nodes {
		if node.Web != "" {
			answered[node.Name] = problems[i] == nil
		}
	}
	g.answered.Store(&answered)
}
