package query

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/depot"
	"ferrowmere.coop/tallyline/internal/node/pipeline"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// Deliver takes one step with a parcel. Until that has proved to be a device's, it costs about as much as a stranger's query, and waits in the same line.
func (s *Service) Deliver(ctx context.Context, raw []byte, submit func(context.Context, []byte) ([]byte, error)) (said []byte, err error) {
	defer func() { s.Metrics.CountRequest("parcel", err) }()
	session, err := s.linked()
	if err != nil {
		return nil, err
	}
	defer func() { err = session.Refusal(err) }()
	var d *protocol.Delivery
	var p *protocol.Parcel
	release := func() {}
	gone := s.Gate.Check(ctx, throttle.Ordinary, func() {
		if d, err = protocol.DecodeDelivery(s.Ledger, raw); err == nil {
			p, err = session.Verifier().OpenParcel(&d.Envelope)
		}
		if err == nil {
			size := 3 * len(raw) // for its opened sections, and the syncs that share their entries
			for i := range p.Questions {
				size += decodedSize(&p.Questions[i])
			}
			release = api.Hold(ctx, size)
		}
	})
	defer release()
	if gone != nil || err != nil {
		return nil, cmp.Or(gone, err)
	}
	var carrier ledger.Holder
	if s.Replica.Look(func(l *ledger.Ledger) { carrier, err = l.CarrierOf(p) }); err != nil {
		return nil, err
	}
	pass, err := s.Gate.AdmitParcel(carrier, p, len(raw))
	if err != nil {
		return nil, err
	}
	n := counter{s, session, pass, submit}
	if d.Step != protocol.StepCheck {
		return depot.Take(ctx, n, d, p)
	}
	refused := pass.LookUp(ctx, func() int { // It waits for nothing, and is charged for its time.
		said, err = depot.Take(ctx, n, d, p)
		return 0
	})
	return said, cmp.Or(refused, err)
}

// A counter is the depot.Node that serves one step of one parcel.
type counter struct {
	s       *Service
	session *pipeline.Session
	pass    admission.Pass
	submit  func(context.Context, []byte) ([]byte, error)
}

func (n counter) Roster() *protocol.Roster { return n.session.Roster() }

func (n counter) Here() (protocol.PublicKey, protocol.Time) {
	return n.s.Home.PublicKey(), n.s.Replica.Tip().Time
}

func (n counter) Position(id protocol.DeviceID, key protocol.PublicKey) (tip, request uint64, known bool) {
	n.s.Replica.Look(func(l *ledger.Ledger) { tip, request, known = l.Position(id, key) })
	return tip, request, known
}

func (n counter) Submit(ctx context.Context, command []byte) ([]byte, error) {
	return n.submit(ctx, command)
}

func (n counter) HandIn(ctx context.Context, commands [][]byte) error {
	return n.session.HandInAll(ctx, n.pass.Reader, commands)
}

func (n counter) Compare(ctx context.Context, command []byte) {
	n.pass.ChargeComparison()
	n.session.Compare(ctx, command)
}

func (n counter) Answer(ctx context.Context, q *protocol.Query) ([]byte, error) {
	s := n.s
	if err := s.reach(ctx, q, q.Height); err != nil {
		return nil, err
	} else if _, err := s.readerOf(q); protocol.CodeOf(err) == protocol.StaleHeight {
		return nil, errUnsigned // The node has dated the question itself.
	} else if err != nil {
		return nil, err
	}
	found, err := s.lookUpFor(ctx, n.pass, q)
	if protocol.CodeOf(err) == protocol.StaleHeight {
		return nil, errUnsigned
	} else if err != nil {
		return nil, err
	}
	votes, err := s.awaitVotes(ctx, n.session.Committee(), n.pass.Reader, q, &found)
	if err == nil && found.body == nil {
		found, err = s.lookUpAgain(ctx, n.pass, q, found)
	}
	if err != nil {
		return nil, err
	}
	return (&protocol.Answer{Body: found.body, Votes: votes}).Encode(), nil
}
