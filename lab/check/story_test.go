package check

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// A story is a whole run written out by hand, for tests to doctor.
type story struct {
	phone, tablet []record.Event // devices 1 and 2, both of the payer
	till          []record.Event // device 3, of the shop
	began         time.Duration  // the record's first date
	skew          time.Duration  // between the machines' clocks
	sightings     []record.Sighting
	nodes         [2]*reported
}

const payer, shop = 1, 2

func sec(n int) time.Duration { return time.Duration(n) * time.Second }

// honestStory has grants that live for 100 s. A phone pays a till twice, with receipts, and syncs. A
// tablet pays once and stays away, so the reserve advances its hold; then it
// returns, and most of the advance is repaid.
func honestStory() *story {
	return &story{
		phone: slices.Concat(
			synced(1, record.Event{Request: 1, Height: 1, Amount: 60}),
			[]record.Event{
				{Kind: record.Saved, At: sec(3), Seq: 2, Count: 2, Amount: 30, Digest: record.Digest(1, shop, 10) + record.Digest(2, shop, 20), Receipts: true},
				{Kind: record.Refused, At: sec(4), Amount: 31},
			},
			synced(5, record.Event{Request: 2, Height: 3, Seq: 2, Amount: 30}),
			[]record.Event{
				{Kind: record.Refused, At: sec(200), Amount: 1},
				{Kind: record.Released, At: sec(250), Request: 2, Seq: 2, Height: 3},
			},
			synced(250, record.Event{Request: 3, Height: 4, Seq: 2, Amount: 70}),
		),
		tablet: slices.Concat(
			synced(2, record.Event{Request: 1, Height: 2, Amount: 40}),
			[]record.Event{
				{Kind: record.Saved, At: sec(3), Seq: 1, Count: 1, Amount: 5, Digest: record.Digest(1, shop, 5)},
				{Kind: record.Released, At: sec(260), Request: 1, Seq: 1, Height: 4},
			},
			synced(260, record.Event{Request: 2, Height: 5, Seq: 1}),
		),
		till: slices.Concat(
			synced(4, record.Event{Request: 1, Height: 2}),
			[]record.Event{{Kind: record.Sampled, At: sec(4), Payer: 1, Seq: 2, Amount: 20, Fate: record.Waiting}},
			synced(6, record.Event{Request: 2, Height: 4}),
			[]record.Event{
				{Kind: record.Credited, At: sec(6), Count: 2, Digest: record.ReceiptDigest(1, 1, shop, 10) + record.ReceiptDigest(1, 2, shop, 20)},
				{Kind: record.Sampled, At: sec(6), Payer: 1, Seq: 1, Amount: 10, Fate: record.Confirmed},
				{Kind: record.ToldBalance, Height: 3, Amount: 10}, // between the block's two spends
				read(30, 4, 0, 2, secondLine, firstLine),
				read(30, 4, 0, 1, secondLine),
				read(30, 4, 3, 2),
			},
		),
		sightings: []record.Sighting{{Height: 1, Outcome: 11}, {Height: 2, Outcome: 22}},
		nodes:     [2]*reported{honestNode("first"), honestNode("second")},
	}
}

var (
	firstLine  = protocol.Line{Kind: protocol.MovedBySpend, Height: 3, From: payer, To: shop, Device: 1, Seq: 1, Amount: 10}
	secondLine = protocol.Line{Kind: protocol.MovedBySpend, Height: 3, From: payer, To: shop, Device: 1, Seq: 2, Amount: 20}
)

func read(balance protocol.Amount, height, since uint64, limit int, news ...protocol.Line) record.Event {
	return record.ReadOf(&protocol.AccountView{Height: height, Balance: balance}, news, since, limit)
}

func synced(at int, answer record.Event) []record.Event {
	answer.Kind, answer.At = record.Answered, sec(at)
	return []record.Event{
		{Kind: record.Syncing, At: sec(at)},
		{Kind: record.Asked, At: sec(at), Request: answer.Request},
		answer,
		{Kind: record.Done, At: sec(at), Seq: answer.Seq},
	}
}

func honestNode(name string) *reported {
	history := []Posting{
		{Kind: Spend, Height: 3, Time: 5e3, From: payer, To: shop, Device: 1, Seq: 1, Amount: 10},
		{Kind: Spend, Height: 3, Time: 5e3, From: payer, To: shop, Device: 1, Seq: 2, Amount: 20},
		{Kind: Advance, Height: 4, Time: 250e3, To: payer, Amount: 40},
		{Kind: Spend, Height: 5, Time: 260e3, From: payer, To: shop, Device: 2, Seq: 1, Amount: 5},
		{Kind: Repayment, Height: 5, Time: 260e3, From: payer, Amount: 35},
	}
	return &reported{name: name, history: history, statements: slices.Clone(history), accounts: []protocol.AccountView{
		{Account: 0, Balance: -5, Limit: 50, Free: 45},
		{
			Account: payer, Time: 261e3, Balance: -30, Limit: 100, Escrow: 70, Advanced: 5,
			Devices: []protocol.DeviceView{{Device: 1, Tip: 2, Escrow: 70}, {Device: 2, Tip: 1}},
		},
		{Account: shop, Balance: 35, Free: 35},
	}}
}

func (s *story) record() *record.Record {
	rec := &record.Record{
		Terms:     record.Terms{GrantLifetime: sec(100), ReserveLimit: 50, ClockSkew: s.skew},
		Accounts:  []record.Account{{ID: payer, Limit: 100}, {ID: shop}},
		Sightings: s.sightings,
	}
	for i, events := range [][]record.Event{s.phone, s.tablet, s.till} {
		trace := record.Trace{Device: uint64(i + 1), Account: []uint64{payer, payer, shop}[i], Began: s.began.Milliseconds()}
		for _, e := range events {
			trace.Append(e)
		}
		rec.Traces = append(rec.Traces, trace)
	}
	return rec
}

// nth returns the nth event of a kind, counting from 0.
func nth(events []record.Event, kind record.Kind, n int) *record.Event {
	for i := range events {
		if events[i].Kind == kind {
			if n--; n < 0 {
				return &events[i]
			}
		}
	}
	panic("the story has no such event")
}

// reported is all that a node said at the end of a story.
type reported struct {
	name                string
	accounts            []protocol.AccountView
	history, statements []Posting
	err                 error
}

func (n *reported) Name() string { return n.name }

func (n *reported) Accounts(_ context.Context, yield func(*protocol.AccountView)) error {
	for i := range n.accounts {
		yield(&n.accounts[i])
	}
	return n.err
}

func (n *reported) History(_ context.Context, yield func(*Posting)) error {
	for i := range n.history {
		yield(&n.history[i])
	}
	return nil
}

func (n *reported) Statement(_ context.Context, account uint64, yield func(*protocol.Line)) error {
	movements := map[PostingKind]protocol.Movement{
		Spend: protocol.MovedBySpend, Advance: protocol.MovedByAdvance, Repayment: protocol.MovedByRepayment,
		MonthlyDues: protocol.MovedByDues, SalesDues: protocol.MovedBySalesDues,
	}
	for _, p := range n.statements {
		if kind, moves := movements[p.Kind]; moves && (p.From == account || p.To == account) {
			yield(&protocol.Line{
				Kind: kind, From: protocol.AccountID(p.From), To: protocol.AccountID(p.To),
				Amount: protocol.Amount(p.Amount), Device: protocol.DeviceID(p.Device), Seq: p.Seq, Height: p.Height,
			})
		}
	}
	return nil
}
