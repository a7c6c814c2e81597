package mirror

import (
	"cmp"
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	askForOpeningEvery = time.Hour
	// pieceEvery leaves most of the mirror's line, and of each node's allowance for it, to new blocks.
	pieceEvery = protocol.PieceSize * time.Second / (2 << 20)
)

// keepOpenings fetches one snapshot in each month, so that the audit of a period need not start from the first block.
// The mirror is whole without them, so it carries on after any failure.
func (m *mirror) keepOpenings(ctx context.Context) error {
	for pause := time.Duration(0); throttle.Sleep(ctx, pause) == nil; pause = askForOpeningEvery {
		if err := m.fetchOpening(ctx); err != nil && ctx.Err() == nil {
			m.log.Warn("cannot keep a snapshot for audits", "error", err)
		}
	}
	return ctx.Err()
}

func (m *mirror) fetchOpening(ctx context.Context) error {
	latest, err := m.awaitBlock(ctx, 1)
	height, at := m.store.LastOpening()
	if err != nil || sameMonth(at, latest.Time) {
		return err
	}
	roster := m.news.Load().Roster
	offer := m.peers.Offer(ctx, roster, height, m.store.Receiving())
	if offer == nil || offer.Outcome.Height <= height || sameMonth(at, offer.Outcome.Time) {
		return nil
	}
	in, err := m.store.ReceiveOpening(&offer.Manifest)
	if err != nil {
		return err
	}
	err = m.peers.Pieces(ctx, roster.Ledger, &offer.Manifest, in.Missing, func(index int, piece []byte) error {
		return cmp.Or(in.Put(index, piece), throttle.Sleep(ctx, pieceEvery))
	})
	if err = errors.Join(err, in.Close()); err != nil {
		return err
	} else if _, err := m.awaitBlock(ctx, offer.Outcome.Height); err != nil {
		return err
	}
	return m.store.KeepOpening(ctx, roster.Ledger, offer)
}

// awaitBlock waits until the mirror has heard from the committee and its archive proves a height, and returns the last outcome that it proves.
func (m *mirror) awaitBlock(ctx context.Context, height uint64) (protocol.Outcome, error) {
	for throttle.Sleep(ctx, fetchEvery) == nil {
		if c := m.store.LatestCertificate(); c != nil && c.Outcome.Height >= height && m.news.Load().Enough {
			return c.Outcome, nil
		}
	}
	return protocol.Outcome{}, ctx.Err()
}

func sameMonth(a, b protocol.Time) bool {
	return a.Std().Format(protocol.MonthName) == b.Std().Format(protocol.MonthName)
}
