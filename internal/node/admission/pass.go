package admission

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// A Pass is the gate's leave for one caller's query, or for its wait.
type Pass struct {
	Reader ledger.Holder
	gate   *Gate
	key    protocol.PublicKey
}

// AdmitRead charges a reader for a query of some size, or refuses one who has had its share.
func (g *Gate) AdmitRead(reader ledger.Holder, key protocol.PublicKey, size int) (Pass, error) {
	p := Pass{reader, g, key}
	return p, p.take(readCost + readByteCost*time.Duration(size))
}

// Begin counts the query as under way until end is called. It refuses a steward's key that has too many.
func (p Pass) Begin(ctx context.Context) (end func(), _ error) {
	if !p.Reader.IsSteward() {
		return func() {}, nil
	}
	entry, _ := p.gate.stewardReads.LoadOrStore(p.key, semaphore.NewWeighted(maxStewardReads))
	places := entry.(*semaphore.Weighted)
	if !places.TryAcquire(1) {
		return nil, tooOften(commandCost)
	}
	// An answer that is not being read takes as much memory as any.
	return func() { api.OnceReplied(ctx, func() { places.Release(1) }) }, nil
}

// LookUp runs work in the reader's turn, and charges for its time and for the bytes that it has
// found. It refuses a reader whose earlier queries have used up its allowance while this one waited.
func (p Pass) LookUp(ctx context.Context, work func() (bytes int)) (err error) {
	gone := p.InTurn(ctx, func() {
		if err = p.take(0); err == nil {
			began, bytes := time.Now(), work()
			p.gate.readers.Charge(p.Reader, readTimeCost*time.Since(began)+readByteCost*time.Duration(bytes), time.Now())
		}
	})
	return cmp.Or(gone, err)
}

// InTurn runs work that is paid for. This node's callers together get the
// same share as one peer, since a peer's queries are closer to being answered.
func (p Pass) InTurn(ctx context.Context, work func()) error {
	return p.gate.LookUp(ctx, p.Reader, p.key, []any{p.Reader, "members"}, work)
}

// take refuses a reader who has had its share. Stewards have none, and wait instead.
func (p Pass) take(cost time.Duration) error {
	if p.Reader.IsSteward() {
		return nil
	}
	return tooOften(p.gate.readers.Take(p.Reader, cost, time.Now()))
}
