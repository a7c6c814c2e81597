package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// clockSlack covers the rounding of times, and the drift between machines whose
// clocks were not skewed on purpose.
const clockSlack = time.Second

// expectation is what the record says that the history must hold.
type expectation struct {
	terms    record.Terms
	limits   map[uint64]int64
	opened   []record.Account
	accounts int          // one more than the highest id
	logs     []*deviceLog // by device id; nil if there is no such device
	// standings are all the standings that devices were shown, by height.
	standings []*standing
	// credited sums up the receipts that each account's devices call confirmed.
	credited map[uint64]lineSum
	named    []*namedReceipt
	unlisted map[uint64]bool // the accounts whose sums cannot be checked
	readings []reading
	stops    []stop // in order of height
}

// deviceLog is a device's log as far as its trace shows it.
type deviceLog struct {
	account   uint64
	subtotals []subtotal
	releases  []record.Event
	standings []*standing // in order of height, tip and allowance
	shownPaid []uint64    // entries that it showed as confirmed, of those that may bounce
	lost      bool
	// forked says that the device was restored from an old copy, or lost what
	// it had saved. Its subtotals then end with the last that was confirmed before.
	forked bool
	// missing says that nothing is known of it, but that its entries had receipts up to receiptsUpTo. It is taken as lost, but as honest.
	missing      bool
	receiptsUpTo uint64
	// requests are those that it sent, in order.
	requests []request
	named    []*namedReceipt // those that it gave, in order
}

type request struct {
	number    uint64
	liveUntil protocol.Time // at least, for any grant that it won
}

// unheard returns the first request after the one that is known to have won the
// device's grant. It may have won a larger one, whose reply was lost.
func (l *deviceLog) unheard(granted uint64) (r request, found bool) {
	i := sort.Search(len(l.requests), func(i int) bool { return l.requests[i].number > granted })
	if i == len(l.requests) {
		return r, false
	}
	return l.requests[i], true
}

// A subtotal adds up all of a device's spends as far as seq.
type subtotal struct {
	seq uint64
	tally
	receipts bool // the spends since the last subtotal had them
}

type tally struct {
	spends, digest uint64
	spent          int64
}

// A standing is a certified grant that a device was shown.
type standing struct {
	index               int // in expectation.standings
	device, height, tip uint64
	granted             uint64 // the request that won it
	allowance           int64
	liveUntil           protocol.Time // at least
}

func expect(rec *record.Record, found *Findings) (*expectation, error) {
	x := &expectation{terms: rec.Terms, opened: rec.Accounts, limits: map[uint64]int64{0: rec.Terms.ReserveLimit}, accounts: 1, credited: map[uint64]lineSum{}, unlisted: map[uint64]bool{}}
	for _, a := range rec.Accounts {
		x.limits[a.ID] = a.Limit
		x.accounts = max(x.accounts, int(a.ID)+1)
	}
	for i := range rec.Traces {
		trace := &rec.Traces[i]
		events, err := trace.Events()
		if err != nil {
			return nil, err
		}
		log := &deviceLog{account: trace.Account}
		log.readEntries(trace.Device, events, found)
		log.readStandings(trace, events, rec.Terms.GrantLifetime)
		x.readReceipts(trace, events, found)
		x.readNews(trace, events, found)
		if missing := int(trace.Device) + 1 - len(x.logs); missing > 0 {
			x.logs = append(x.logs, make([]*deviceLog, missing)...)
		}
		x.logs[trace.Device] = log
		x.accounts = max(x.accounts, int(trace.Account)+1)
		x.standings = append(x.standings, log.standings...)
	}
	x.fileReceipts()
	slices.SortStableFunc(x.stops, func(a, b stop) int { return cmp.Compare(a.height, b.height) })
	slices.SortStableFunc(x.standings, compareStandings)
	for i, s := range x.standings {
		s.index = i
	}
	return x, nil
}

func (l *deviceLog) readEntries(device uint64, events []record.Event, found *Findings) {
	var last subtotal
	var confirmed uint64
	for _, e := range events {
		switch e.Kind {
		case record.Saved:
			if first := e.Seq - e.Count + 1; first <= last.seq {
				found.Broke(SavedIsDurable, "device %d saved a spend as entry %d, though it had saved up to entry %d before", device, first, last.seq)
				l.forkAfter(confirmed)
				return
			}
			last = subtotal{e.Seq, tally{last.spends + e.Count, last.digest + e.Digest, last.spent + e.Amount}, e.Receipts}
			l.subtotals = append(l.subtotals, last)
		case record.Answered:
			confirmed = max(confirmed, e.Seq)
		case record.ShownPaid:
			l.shownPaid = append(l.shownPaid, e.Seq)
		case record.Lost:
			l.lost = true
		case record.Missing:
			l.missing, l.receiptsUpTo, l.lost = true, e.Seq, true
		case record.Restored:
			l.forkAfter(confirmed)
			return
		}
	}
}

func (l *deviceLog) forkAfter(seq uint64) {
	l.forked = true
	l.subtotals = slices.DeleteFunc(l.subtotals, func(m subtotal) bool { return m.seq > seq })
}

func (l *deviceLog) readStandings(trace *record.Trace, events []record.Event, lifetime time.Duration) {
	calendar := &record.Calendar{Began: trace.Began}
	wall := calendar.Date
	var asked requests
	for _, e := range events {
		calendar.Note(e)
		asked.note(e)
		switch e.Kind {
		case record.Released:
			l.releases = append(l.releases, e)
		case record.Asked:
			l.requests = append(l.requests, request{e.Request, wall(asked.began + lifetime)})
		case record.Answered:
			l.standings = append(l.standings, &standing{
				device: trace.Device, height: e.Height, tip: e.Seq, granted: e.Request, allowance: e.Amount,
				liveUntil: wall(asked.made[e.Request].earliest + lifetime),
			})
		}
	}
	slices.SortStableFunc(l.standings, compareStandings)
}

func compareStandings(a, b *standing) int {
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.tip, b.tip), cmp.Compare(a.allowance, b.allowance))
}

// standingAt finds a standing that the device was shown.
func (l *deviceLog) standingAt(height, tip uint64) *standing {
	i, _ := slices.BinarySearchFunc(l.standings, &standing{height: height, tip: tip}, compareStandings)
	return l.standings[i]
}

// requests tracks when a device made each request, which is when the grant that
// it wins starts to age: after the action began, and before it was first sent.
type requests struct {
	began time.Duration
	made  map[uint64]span
}

type span struct{ earliest, latest time.Duration }

func (r *requests) note(e record.Event) {
	switch e.Kind {
	case record.Syncing, record.Surrendering:
		r.began = e.At
	case record.Asked:
		if r.made == nil {
			r.made = map[uint64]span{}
		}
		r.made[e.Request] = span{r.began, e.At}
	case record.Stepped: // by the date, all that came before is now that much older, or younger
		older, younger := max(e.Ahead, 0), max(-e.Ahead, 0)
		r.began -= older
		for number, made := range r.made {
			r.made[number] = span{made.earliest - older, made.latest + younger}
		}
	}
}
