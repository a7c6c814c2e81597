package wallet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	lab "ferrowmere.coop/tallyline/lab/phone"
	"ferrowmere.coop/tallyline/protocol"
)

// A wiretap notes each call, without what keys and chance put in it.
type wiretap struct {
	client.Transport
	ledger protocol.Hash

	polled atomic.Bool // nodes are asked their status all at once, so those calls have no order

	mu    sync.Mutex
	calls []string
}

func (w *wiretap) note(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls = append(w.calls, fmt.Sprintf(format, args...))
}

func (w *wiretap) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	reply, err := w.Transport.Submit(ctx, node, command, epoch)
	f := fixture.Must(protocol.DecodeConfirmation(reply.Confirmation))
	f.Result.Standing.Meter = 0 // it is masked, so its length varies by chance
	w.note("command: %d bytes, and %d back", len(command), len(f.Encode()))
	if m := fixture.Must(protocol.DecodeCommand(w.ledger, command)); m.Sync != nil {
		for _, e := range m.Sync.Segment.All() {
			w.note("entry: %s to %s, granted %d, requested %t in %d bytes", e.Amount, e.To, e.GrantedAt, sales.NamesTill(e.Ref), len(e.Ref))
		}
	}
	return reply, err
}

func (w *wiretap) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	answer, err := w.Transport.Read(ctx, node, query)
	q := fixture.Must(protocol.VerifyQuery(w.ledger, query))
	q.Key, q.Node, q.HandIns = protocol.PublicKey{}, protocol.PublicKey{}, make([][]byte, len(q.HandIns))
	q.Time, q.Signature, q.Salt = 0, protocol.Signature{}, [16]byte{} // the query's length shows whether it had a salt
	w.note("%s: %d bytes, and %d back: %+v", q.Kind, len(query), len(answer), *q)
	return answer, err
}

func (w *wiretap) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	w.polled.Store(true)
	return w.Transport.Status(ctx, node, epoch)
}

// A player works a device, as the wallet does or as the lab does.
type player struct {
	sync func(SyncWish)
	// pay returns the receipt, if the payee is to be shown one.
	pay  func(till *phone, amount protocol.Amount, requested, shown bool) string
	take func(receipt string)
}

func asWallet(p *phone) player {
	ctx := p.t.Context()
	return player{
		sync: func(wish SyncWish) { // as the page does it, in sync.js
			lacked := p.view().HistoryLacks
			if synced := fixture.Must(p.Sync(ctx, wish)); lacked && synced.Quiet {
				fixture.Must(p.FillHistory(ctx, None{}))
			}
		},
		pay: func(till *phone, amount protocol.Amount, requested, _ bool) string {
			if requested {
				return p.pay(till.ask(amount.String()), 0)
			}
			return fixture.Must(p.Pay(ctx, fixture.Must(p.Draft(ctx, Typed{Account: till.Wallet.account().String(), Amount: amount.String()})))).Receipt
		},
		take: func(receipt string) { p.take(receipt, nil) },
	}
}

func asLab(p *phone) player {
	ctx := p.t.Context()
	own := fixture.Must(lab.Open(lab.Config{Roster: p.config.Roster, Now: p.config.Now, Storage: p.config.home()}))
	var last lab.Synced
	newClient := func() *client.Client { return client.New(own.Roster(), p.config.Transport, client.Options{}) }
	return player{
		sync: func(wish SyncWish) {
			if !wish.Returning {
				last.Appointment = nil
			}
			c := newClient()
			if last = fixture.Must(own.Sync(ctx, c, lab.Wish{HandIn: wish.HandIn, Returning: wish.Returning, Keeps: last.Appointment})); last.Fills {
				require.NoError(p.t, own.Fill(ctx, c, func() bool { return false }))
			}
		},
		pay: func(till *phone, amount protocol.Amount, requested, shown bool) string {
			sale := lab.Sale{To: till.Wallet.account(), Amount: amount}
			if requested {
				sale.Request = &lab.Request{Till: till.device.Identity(), Heard: protocol.TimeOf(p.Now()), Random: uint32(amount) << 8}
			}
			if shown {
				return fixture.Must(own.Pay(sale.Bill())).Receipt
			}
			return fixture.Must(own.PayUnseen(sale.Bill(), 0)).Receipt
		},
		take: func(receipt string) { fixture.Must(own.Receive(receipt)) },
	}
}

// outage plays the end of one, and returns all that the nodes were asked.
func outage(t *testing.T, as func(*phone) player) []string {
	n := newTown(t)
	buyer, stall, gone := n.member(), n.member(), n.member()
	buyer.carry("400")
	tap := &wiretap{Transport: buyer.config.Transport, ledger: n.Founding.Ledger}
	for _, p := range []*phone{buyer, stall, gone} {
		p.config.Transport = tap
	}
	payer, till := as(buyer), as(stall)

	buyer.use(noSignal)                                       // All three use its link.
	for i := range protocol.Amount(client.NewestLines + 10) { // more than one sync's news
		shown := i < 6
		if receipt := payer.pay(stall, 1+i, i%2 == 0, shown); shown {
			till.take(receipt)
		}
	}
	till.take(as(gone).pay(stall, 3_00, true, true))
	buyer.use(nil)
	tap.polled.Store(false) // A wallet looks for signal before some payments, which the lab's devices are known not to have.
	payer.sync(SyncWish{})
	till.sync(SyncWish{})
	till.sync(SyncWish{Returning: true})
	payer.sync(SyncWish{})
	till.take(payer.pay(stall, 5_00, false, true))
	till.sync(SyncWish{HandIn: true})
	return append(tap.calls, fmt.Sprint("status: ", tap.polled.Load()))
}

func TestTheLabAsksOfTheNodesJustWhatAWalletDoes(t *testing.T) {
	wallets := outage(t, asWallet)
	require.Equal(t, wallets, outage(t, asLab))
	for _, call := range []string{"granted 0, requested true", "requested false", "HandIns:[[]]", "Named:true", "StoppedSince:0", fmt.Sprint(protocol.QueryStatement, ":")} {
		require.True(t, slices.ContainsFunc(wallets, func(c string) bool { return strings.Contains(c, call) }), "no call has %q", call)
	}
}
