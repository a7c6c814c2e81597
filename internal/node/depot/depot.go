// Package depot takes the steps that a carrier asks for with a parcel. It has no rule of its own: it submits the parcel's commands
// and asks its questions as the device would have, and seals what comes back. It keeps nothing between one step and the next.
package depot

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/protocol"
)

// A Node is what a step needs of a node, on behalf of one parcel's device.
type Node interface {
	Roster() *protocol.Roster
	// Here returns the node's key, and the ledger's time.
	Here() (protocol.PublicKey, protocol.Time)
	// Position returns how far a device's log is confirmed, and its highest request. It reports false unless the device has that key.
	Position(protocol.DeviceID, protocol.PublicKey) (tip, request uint64, known bool)
	// Submit returns the encoded confirmation of a command.
	Submit(ctx context.Context, command []byte) ([]byte, error)
	// HandIn has hand-ins confirmed side by side, and passes over any that the ledger would refuse.
	HandIn(ctx context.Context, commands [][]byte) error
	// Compare has a device barred if a hand-in is not what the ledger has confirmed under its number.
	Compare(ctx context.Context, command []byte)
	// Answer returns the encoded answer to a query, which needs no signature.
	Answer(ctx context.Context, q *protocol.Query) ([]byte, error)
}

// Take takes one step with an opened parcel, and returns what to tell the carrier.
func Take(ctx context.Context, n Node, d *protocol.Delivery, p *protocol.Parcel) ([]byte, error) {
	s, done := step{ctx, n, p, n.Roster()}, true
	var err error
	switch d.Step {
	case protocol.StepLog:
		err = s.sync(p.Log...)
	case protocol.StepHandIn:
		err = s.handIn()
	case protocol.StepReply:
		return s.reply()
	case protocol.StepCheck:
		done = s.isGood(d.Checked)
	}
	if err != nil {
		return nil, err
	} else if !done {
		return []byte(protocol.StepNotDone), nil
	}
	return []byte(protocol.StepDone), nil
}

type step struct {
	ctx    context.Context
	node   Node
	parcel *protocol.Parcel
	roster *protocol.Roster
}

func (s step) decode(raw []byte) protocol.Command {
	command, err := protocol.DecodeCommand(s.roster.Ledger, raw)
	if err != nil {
		return protocol.Command{}
	}
	return command
}

var errNotItsOwn = protocol.Errorf(protocol.BadSignature, "the parcel has something other than its own device's sync")

func (s step) ownSync(raw []byte) (*protocol.Sync, error) {
	if sync := s.decode(raw).Sync; sync != nil && sync.Key == s.parcel.Key {
		return sync, nil
	}
	return nil, errNotItsOwn
}

// sync submits those of some syncs that the ledger has yet to see, in order. Their verdicts do not matter: the last sync gets the same.
func (s step) sync(commands ...[]byte) error {
	for _, raw := range commands {
		sync, err := s.ownSync(raw)
		if err != nil {
			return err
		}
		if tip, request, known := s.node.Position(sync.Segment.Device, sync.Key); !known || tip < sync.Segment.Last() || request < sync.Request.Number {
			if _, err := s.node.Submit(s.ctx, raw); err != nil {
				return err
			}
		}
	}
	return nil
}

// lacks reports whether a hand-in is by a known device, and beyond its tip.
func (s step) lacks(raw []byte) bool {
	p := s.decode(raw).HandIn
	if p == nil {
		return false
	}
	tip, _, known := s.node.Position(p.Device, p.Key)
	return known && p.Seq > tip
}

// handIn takes payers side by side, and each one's hand-ins in turn, until one is not confirmed. It then makes the second request.
func (s step) handIn() error {
	var payers [][][]byte
	var last protocol.DeviceID
	for _, raw := range s.parcel.HandIns {
		p := s.decode(raw).HandIn
		switch {
		case p == nil:
		case !s.lacks(raw):
			s.node.Compare(s.ctx, raw)
		case len(payers) > 0 && p.Device == last:
			payers[len(payers)-1] = append(payers[len(payers)-1], raw)
		default:
			payers, last = append(payers, [][]byte{raw}), p.Device
		}
	}
	for len(payers) > 0 {
		var round [][]byte
		for _, commands := range payers {
			round = append(round, commands[0])
		}
		if err := s.node.HandIn(s.ctx, round); err != nil {
			return err
		}
		for i, commands := range payers {
			if payers[i] = commands[1:]; s.lacks(commands[0]) {
				payers[i] = nil
			}
		}
		payers = slices.DeleteFunc(payers, func(commands [][]byte) bool { return len(commands) == 0 })
	}
	return s.sync(s.parcel.Second)
}

func (s step) confirm(command []byte) (*protocol.Confirmation, error) {
	raw, err := s.node.Submit(s.ctx, command)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeConfirmation(raw)
}

func (s step) reply() ([]byte, error) {
	p := s.parcel
	if _, err := s.ownSync(p.Third); err != nil || protocol.CommandID(p.Third) != p.Sync {
		return nil, errNotItsOwn
	}
	f, err := s.confirm(p.Third)
	if err != nil {
		return nil, err
	}
	r := &protocol.Reply{Ticket: p.Ticket, Handovers: s.roster.HandoversSince(p.Epoch), Sync: *f, Answers: make([]protocol.CarriedAnswer, len(p.Questions))}
	r.Verdicts = s.pursue(f.Outcome.Height)
	raw, fits, err := s.answer(r)
	if err == nil && !fits && r.MayOmitNews() {
		r.NoNews = true
		raw, _, err = s.answer(r)
	}
	if err == nil && len(raw) > protocol.MaxParcelBytes {
		return nil, protocol.Errorf(protocol.TooLarge, "the reply would be too large to carry; its sender needs a sync with signal")
	}
	return raw, err
}

// pursue returns the verdicts that it can get above a height. Only a quorum's word would prove a refusal, so it leaves those out.
func (s step) pursue(above uint64) (verdicts []protocol.Confirmation) {
	var group errgroup.Group
	all := make([]*protocol.Confirmation, len(s.parcel.Pursued))
	for i, raw := range s.parcel.Pursued {
		if command := s.decode(raw); command.HandIn != nil || command.Accusation != nil {
			group.Go(func() (err error) {
				all[i], err = s.confirm(raw)
				return err
			})
		}
	}
	_ = group.Wait()
	for _, f := range all {
		if f != nil && f.Outcome.Height > above {
			verdicts = append(verdicts, *f)
		}
	}
	return verdicts
}

// answer has the questions answered, each as of no earlier a height than the last, and seals the reply.
func (s step) answer(r *protocol.Reply) (raw []byte, fits bool, err error) {
	p, height := s.parcel, r.Sync.Outcome.Height
	for _, f := range r.Verdicts {
		height = max(height, f.Outcome.Height)
	}
	r.Node, r.Time = s.node.Here()
	for i := range r.Answers {
		if !r.Asks(s.roster, p.Epoch, i) {
			continue
		}
		a := &r.Answers[i]
		a.Height = height
		q := r.Question(i, p.Key)
		if a.Answer, err = s.node.Answer(s.ctx, q); err != nil {
			return nil, false, err
		} else if q.Kind == protocol.QueryUpdate { // for which the node may pick a later one
			u, err := s.roster.VerifyUpdate(q, a.Answer)
			if err != nil {
				return nil, false, protocol.Errorf(protocol.Unavailable, "the committee is changing; try again")
			}
			height = u.Account.Height
		}
	}
	raw, fits = p.SealReply(s.roster.Ledger, r)
	return raw, fits, nil
}

// isGood reports whether a reply is one that the device will accept, is recent, and is no longer than it need be.
func (s step) isGood(raw []byte) bool {
	p := s.parcel
	e, err := protocol.DecodeEnvelope(s.roster.Ledger, raw)
	if err != nil {
		return false
	}
	r, err := p.OpenReply(s.roster.Ledger, e)
	if err != nil {
		return false
	}
	found, err := s.roster.Until(p.Epoch).VerifyReply(r, p.Key, p.Epoch)
	if err != nil || found.Roster.Epoch() < s.roster.Epoch() {
		return false
	}
	_, now := s.node.Here()
	if found.Update != nil && found.Update.Account.Time.Add(protocol.QueryLifetime) < now {
		return false
	}
	again, _ := p.SealReply(s.roster.Ledger, r)
	return len(raw) <= len(again)
}
