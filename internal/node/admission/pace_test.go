package admission

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// An admitting Service only admits commands.
type admitting struct {
	api.Service
	*Admitter
}

func (admitting) Health() api.Health        { return api.Health{} }
func (admitting) Crowded() bool             { return false }
func (admitting) Handovers(uint32) [][]byte { return nil }

func (a admitting) Submit(ctx context.Context, raw []byte) ([]byte, error) {
	_, _, err := a.Admit(ctx, raw, nil)
	return raw, err
}

func TestOnlyACommandThatAddsToTheLoadWaitsForThePace(t *testing.T) {
	gate, coop := NewGate(), fixture.New("Test Exchange", 4)
	admitter := &Admitter{
		Gate: gate, Pending: NewPending(metrics.New(), gate), Replica: replica.New(coop.Roster.Charter, nil, 0, nil), Verifier: coop.Verifier,
		Clear: func(_ context.Context, v *protocol.Verified) (*protocol.Verified, error) { return v, nil },
	}
	inLine, gaps, listener := make(chan struct{}), make(chan time.Duration), fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := api.NewServer(admitting{Admitter: admitter}, func() time.Duration { inLine <- struct{}{}; return <-gaps }, slog.Default())
	defer server.Close()
	go server.ServeProxies(listener, nil, netip.Addr.IsLoopback)
	submit := func(raw []byte) *protocol.Error {
		request := fixture.Must(http.NewRequest(http.MethodPost, "http://"+listener.Addr().String()+wire.Path, bytes.NewReader(wire.Request{Method: wire.Submit, Body: raw}.Encode())))
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		reply := fixture.Must(http.DefaultClient.Do(request)).Body
		defer reply.Close()
		return fixture.Must(wire.ReadReply(reply)).Refusal
	}
	now := coop.Roster.Charter.Founded
	order := func(account protocol.AccountID) []byte {
		order := protocol.NewOrder(protocol.Action{Kind: protocol.SetLimit, Account: account}, now+1000)
		for _, key := range coop.Stewards {
			order.Sign(coop.Ledger, key)
		}
		return protocol.Command{Order: order}.Encode(coop.Ledger)
	}
	confirmElsewhere := func(raw []byte) {
		admitter.Replica.Look(func(l *ledger.Ledger) {
			l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(raw))})
		})
	}
	refusals := make(chan *protocol.Error)
	joinLine := func(raw []byte) {
		go func() { refusals <- submit(raw) }()
		select {
		case <-inLine:
		case refusal := <-refusals:
			t.Fatal("it did not wait, and got ", refusal)
		}
	}

	copied := order(1)
	joinLine(copied)
	answered := order(2)
	confirmElsewhere(answered)
	require.Nil(t, submit(answered))
	require.NotNil(t, submit([]byte("a forgery")))
	confirmElsewhere(copied)
	time.Sleep(2 * staleAfter)
	gaps <- 0
	require.Nil(t, <-refusals)
	require.Zero(t, gate.Load.Fullness(), "it was confirmed while it waited")

	joinLine(order(3))
	require.Zero(t, gate.Load.Fullness())
	gaps <- 0
	require.Nil(t, <-refusals)
	require.Positive(t, gate.Load.Fullness())
}
