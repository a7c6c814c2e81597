package pipeline

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has the two things that a session must see before the node is believed: new blocks, before it answers
// queries, and the confirmation of a command of its own, before it says that it is ready.

// newBlocks is how many blocks must be certified above the highest that a starting node knew of. Votes that were
// saved on old disks may decide the first.
const newBlocks = 2

// Reading is Serving for queries. Peers that agree on a height may all have old or empty disks, and a query needs only
// f+1 signatures. So a node answers none until a quorum has voted since it joined.
func (p *Pipeline) Reading() (*Session, error) {
	s, err := p.Serving()
	if err == nil && !s.hasSeenNewBlocks() {
		return nil, admission.ErrCatchingUp
	}
	return s, err
}

func (s *Session) hasSeenNewBlocks() bool {
	proved, joined := s.engine.Proved()
	return joined && s.replica.Certified() >= max(s.floor, proved)+newBlocks
}

// callForNewBlocks keeps an idle committee from making the node wait for heartbeats.
func (s *Session) callForNewBlocks(ctx context.Context) error {
	for ctx.Err() == nil {
		certified := s.replica.Certified()
		if s.hasSeenNewBlocks() {
			break
		}
		s.engine.Hurry()
		briefly, cancel := context.WithTimeout(ctx, watchEvery)
		s.replica.Await(briefly, s.replica.Certified, certified+1)
		cancel()
	}
	return ctx.Err()
}

// busyPause is how soon a trial asks again for room in a full node.
const busyPause = 100 * time.Millisecond

// Try has a trial command confirmed, by the same stages and within the same time as a sync.
// It is the recall of an order that never was, so it changes nothing, and the archive does not keep it.
func (p *Pipeline) Try(ctx context.Context) error {
	s, err := p.Serving()
	if err != nil {
		return err
	}
	now, self := time.Now(), p.Home.PublicKey()
	recall := &protocol.Recall{Order: protocol.HashOf(binary.BigEndian.AppendUint64(self[:], uint64(now.UnixNano()))), Lapsed: new(protocol.Lapsed)}
	command, err := s.verifier.Verify(protocol.Command{Recall: recall}.Encode(s.roster.Ledger))
	if err != nil {
		return err
	}
	for ; time.Since(now) < p.tempo.Limits().Submit && ctx.Err() == nil; throttle.Sleep(ctx, busyPause) {
		request, isNew, err := s.pending.Add(command, time.Now())
		if err == nil {
			err = s.await(ctx, request, isNew)
		}
		if !errors.Is(err, admission.ErrBusy) {
			return err
		}
	}
	return admission.ErrNotConfirmed
}
