package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// Any two of the three stewards.
const (
	adaAndBen = "CHARTER --key ada.key --key ben.key"
	benAndCy  = "CHARTER --key ben.key --key cy.key"
	onlyAda   = "CHARTER --key ada.key"
	onlyBen   = "CHARTER --key ben.key"
)

// A frontedWorld has a front on each node's port for devices. The fronts can act out an outage, and they remember what
// was submitted, as one lying node could. They know nothing of how a command keeps or repeats its orders.
type frontedWorld struct {
	*world
	mu       sync.Mutex
	spell    *spell
	statuses [][]byte // see lag
}

// A spell lasts until the trouble changes. A connection stays in the spell in which it
// was made, because a front may read a command's last request after the command has ended.
type spell struct {
	trouble   frontTrouble
	submitted [][]byte
}

type spellKey struct{}

func (w *frontedWorld) inSpell(ctx context.Context, _ net.Conn) context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	return context.WithValue(ctx, spellKey{}, w.spell)
}

type frontTrouble int

const (
	noTrouble   frontTrouble = iota
	noQuorum                 // nodes answer reads, and say of every command that they cannot confirm it now
	answersLost              // commands are carried out, but the caller never hears
	fewInReach               // the committee works, but only f+1 of its nodes answer the caller, and the rest are silent
)

func newFrontedWorld(t *testing.T) *frontedWorld {
	t.Parallel()
	keys := map[string]ed25519.PrivateKey{}
	committee := fixture.Must(local.Create(local.Spec{Dir: t.TempDir(), Binary: testbin.Path(t, "tallyline-node"), Nodes: 4, Amend: func(charter *protocol.Charter) {
		charter.Stewards, charter.Threshold = charter.Stewards[:1], 2
		charter.Stewards[0].Name = "cy"
		for _, name := range []string{"ada", "ben"} {
			_, keys[name], _ = ed25519.GenerateKey(nil)
			charter.Stewards = append(charter.Stewards, protocol.Steward{Name: name, Key: protocol.PublicKeyOf(keys[name])})
		}
		charter.Sign(keys["ada"])
	}}))
	t.Cleanup(committee.Close)
	w := &frontedWorld{world: &world{T: t, Committee: committee, work: t.TempDir()}, spell: new(spell)}
	keys["cy"] = committee.Steward
	for name, key := range keys {
		w.check(keyfile.Write(w.path(name+".key"), keyfile.Steward, key))
	}
	for i, node := range committee.Nodes {
		listener := fixture.Must(tls.Listen("tcp", node.Config.Listen.API, fixture.Must(pin.Server(node.Key))))
		node.Config.Listen.API = local.ListenAddresses(committee.Port, i+10).API
		w.check(node.SaveConfig())
		front := &http.Server{ErrorLog: log.New(io.Discard, "", 0), ConnContext: w.inSpell, Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			s := r.Context().Value(spellKey{}).(*spell)
			w.mu.Lock()
			silent := s.trouble == fewInReach && i > (len(committee.Nodes)-1)/3
			w.mu.Unlock()
			if silent {
				<-r.Context().Done()
				return
			}
			out.Write(w.serve(s, i, body))
		})}
		go front.Serve(listener)
		t.Cleanup(func() { front.Close() })
	}
	w.restart()
	return w
}

func (w *frontedWorld) serve(s *spell, node int, body []byte) []byte {
	request, _ := wire.DecodeRequest(body)
	if request.Method == wire.Visit {
		request = request.WithoutQuery()
		body = request.Encode()
	}
	w.mu.Lock()
	trouble, statuses := noTrouble, w.statuses
	if request.Method == wire.Submit {
		trouble, s.submitted = s.trouble, append(s.submitted, body)
	}
	w.mu.Unlock()
	switch {
	case statuses == nil:
	case node >= len(statuses) || request.Method == wire.Submit:
		return nil
	case request.Method == wire.Status:
		return statuses[node]
	}
	var reply []byte
	if trouble != noQuorum {
		reply = w.pass(node, body)
	}
	if trouble != noTrouble && trouble != fewInReach {
		reply = wire.Reply{Refusal: &protocol.Error{Code: protocol.Unavailable, Message: "too few nodes are in reach"}}.Encode()
	}
	return reply
}

// lag leaves only the first few nodes in reach, with these as their newest status, until it is called with nil.
func (w *frontedWorld) lag(statuses [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.statuses = statuses
}

// pass gives a request to the node behind a front.
func (w *frontedWorld) pass(node int, body []byte) []byte {
	key := w.Nodes[node].PublicKey()
	caller := http.Client{Transport: &http.Transport{TLSClientConfig: pin.Client(key[:]), DisableKeepAlives: true}}
	response, err := caller.Post("https://"+w.Nodes[node].Config.Listen.API+wire.Path, "", bytes.NewReader(body))
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	return reply
}

// during runs do in some trouble, and returns what was submitted meanwhile.
func (w *frontedWorld) during(trouble frontTrouble, do func()) (submitted [][]byte) {
	set := func(trouble frontTrouble) {
		w.mu.Lock()
		defer w.mu.Unlock()
		submitted, w.spell = w.spell.submitted, &spell{trouble: trouble}
	}
	set(trouble)
	do()
	set(noTrouble)
	return submitted
}

// timesOut runs a command that gets no answer, and returns what the nodes were sent.
func (w *frontedWorld) timesOut(trouble frontTrouble, format string, args ...any) (sent [][]byte) {
	w.Helper()
	for timeout := 2; len(sent) == 0 && timeout < 60; timeout *= 2 { // A busy machine may not get as far as sending.
		sent = w.during(trouble, func() { w.refused("unavailable", "%s --timeout %ds", fmt.Sprintf(format, args...), timeout) })
	}
	if len(sent) == 0 {
		w.Fatal("the command sent nothing")
	}
	return sent
}

// deliver submits what a lying node has kept, and any order that it finds inside a proposal.
func (w *frontedWorld) deliver(kept [][]byte) {
	w.Helper()
	seen := map[string]bool{}
	for _, body := range kept {
		request := fixture.Must(wire.DecodeRequest(body))
		for len(request.Body) > 0 && !seen[string(request.Body)] {
			seen[string(request.Body)] = true
			w.eventually("an answer to the liar", func() bool {
				reply, err := wire.ReadReply(bytes.NewReader(w.pass(0, request.Encode())))
				return err == nil && (reply.Refusal == nil || reply.Refusal.Code != protocol.Unavailable && reply.Refusal.Code != protocol.Busy)
			})
			if order := fixture.Must(protocol.DecodeCommand(w.Roster.Ledger, request.Body)).Order; order != nil {
				request.Body = order.Action.Proposed
			}
		}
	}
}

// open opens an account with the recovery key NAME.key.
func (w *frontedWorld) open(name, limit string) string {
	w.Helper()
	return w.do("account open %s --name %s --limit %s --recovery %[2]s.key", adaAndBen, name, limit).Account
}

// fund gives the cooperative 500.00 to pay out.
func (w *frontedWorld) fund() {
	w.Helper()
	w.open("patron", "1000")
	w.do("device add CHARTER --recovery patron.key --device patron")
	w.do("pay --device patron %s 500 --fetch", protocol.Reserve)
	w.do("sync --device patron")
}

// shows reports whether an account's JSON has some text.
func (w *frontedWorld) shows(name, text string) bool {
	w.Helper()
	return strings.Contains(w.text("balance CHARTER --recovery %s.key --json", name), text)
}

// net is an account's balance once the dues that it owes have been collected.
func (w *frontedWorld) net(name string) protocol.Amount {
	w.Helper()
	var view protocol.AccountView
	w.check(json.Unmarshal([]byte(w.text("balance CHARTER --recovery %s.key --json", name)), &view))
	return view.Balance - view.DuesOwed
}
