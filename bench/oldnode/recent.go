package main

import (
	"cmp"
	"context"
	"log"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A recentDevice last synced some time before the end of the aged ledger, and holds a receipt that was confirmed just afterwards.
type recentDevice struct {
	account protocol.AccountID
	since   uint64
	receipt protocol.SpendID
}

// pickRecentDevice takes the payee of the first payment after so many blocks' time ago, or halfway through a shorter ledger.
func (t *trial) pickRecentDevice(ctx context.Context, away time.Duration) recentDevice {
	since := max(t.Blocks-min(uint64(away/blockEvery), t.Blocks), t.Blocks/2)
	reader := client.New(t.roster, dial.New(dial.Options{}), client.Options{}).Reader(t.steward)
	view := fixture.Must(reader.Read(ctx, protocol.Query{Kind: protocol.QueryJournal, Cursor: protocol.CursorAt(since + 1)}))
	for p, err := range view.Journal.All() {
		check(err)
		for line := range p.Lines() {
			if line.Kind == protocol.MovedBySpend && line.From != line.To {
				return recentDevice{line.To, since, protocol.SpendID{Device: line.Device, Seq: line.Seq}}
			}
		}
	}
	panic("the ledger has no payment after that")
}

// awaitWholeSync has the device sync through the node, and ask it for its news and its receipt's fate until it answers.
// It returns the seconds from a start until then. Two other nodes sign the answer, so it is what a whole index gives.
func (t *trial) awaitWholeSync(ctx context.Context, started time.Time, d recentDevice) float64 {
	committee, transport := t.roster.Committee(), dial.New(dial.Options{})
	node := committee.Nodes[committee.Index(t.node.PublicKey())]
	t.load.mu.Lock()
	command := t.traders.syncOf(len(keys)*int(d.account-1), protocol.TimeOf(time.Now()), sales(1, 12), true)
	t.load.mu.Unlock()
	confirmation := fixture.Must(protocol.DecodeConfirmation(fixture.Must(transport.Submit(ctx, node, command, t.roster.Epoch())).Confirmation))
	check(cmp.Or(t.roster.Verify(confirmation), confirmation.Result.Code.Err()))
	q := protocol.Query{
		Kind: protocol.QueryUpdate, Account: d.account, Height: confirmation.Outcome.Height, Spends: []protocol.SpendID{d.receipt},
		Newest: true, Since: d.since, Limit: client.NewestLines, LongTexts: true, Node: node.Key, Key: protocol.PublicKeyOf(keys[0]),
	}
	for ; ; time.Sleep(250 * time.Millisecond) {
		q.Time = protocol.TimeOf(time.Now())
		answer, err := transport.Read(ctx, node, protocol.SignQuery(t.roster.Ledger, keys[0], q))
		if protocol.CodeOf(err) == protocol.Unavailable && ctx.Err() == nil {
			continue
		}
		check(err)
		if update := fixture.Must(t.roster.VerifyUpdate(&q, answer)); update.Fates[0] != protocol.Credited || len(update.News) == 0 {
			panic("the node does not tell the device of its sale")
		}
		log.Printf("the node serves a recent device after %.1f s", secondsSince(started))
		return secondsSince(started)
	}
}
