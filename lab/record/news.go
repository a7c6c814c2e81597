package record

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// LineDigest fingerprints a line of a statement, given the Digest of its spend.
func LineDigest(spend, from, device, height uint64) uint64 {
	return Mix(Mix(spend+height) + from<<32 + device)
}

// DigestOf is the LineDigest of a line as a node gives it.
func DigestOf(l *protocol.Line) uint64 {
	return LineDigest(Digest(l.Seq, uint64(l.To), int64(l.Amount)), uint64(l.From), uint64(l.Device), l.Height)
}

// A Run fingerprints some lines in their order. The zero Run has none.
type Run struct {
	Count, Digest uint64
	sum           uint64 // of the lines, unweighted
}

// Add adds a line at the end. Each is weighted by its place.
func (r *Run) Add(line uint64) {
	r.Count++
	r.Digest += r.Count * line
	r.sum += line
}

// After returns the Run of the lines that were added since the run was as before.
func (r Run) After(before Run) Run {
	sum := r.sum - before.sum
	return Run{Count: r.Count - before.Count, Digest: r.Digest - before.Digest - before.Count*sum}
}

// ToldBalance records the balance that came with a sync's confirmation, at that height.
func (d *Device) ToldBalance(height uint64, balance protocol.Amount) {
	d.add(Event{Kind: ToldBalance, Height: height, Amount: int64(balance)})
}

// Read records an account and its news, newest first, of which the device asked for at most limit lines above the height since.
func (d *Device) Read(account *protocol.AccountView, news []protocol.Line, since uint64, limit int) {
	d.add(ReadOf(account, news, since, limit))
}

// ReadOf returns the event that Read records.
func ReadOf(account *protocol.AccountView, news []protocol.Line, since uint64, limit int) Event {
	e := Event{Kind: Read, Height: account.Height, Amount: int64(account.Balance), Since: since, Cut: len(news) >= limit}
	var run Run
	for _, l := range slices.Backward(news) {
		if l.Kind == protocol.MovedByBounce {
			continue // the history has one posting for a spend and its bounce
		}
		if run.Add(DigestOf(&l)); run.Count == 1 {
			e.Oldest, e.OldestAt = DigestOf(&l), l.Height
		}
	}
	e.Count, e.Digest = run.Count, run.Digest
	return e
}
