package record

import (
	"context"
	"encoding/binary"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// Tap returns a transport that records what the device sends through t, and
// every standing that comes back with 2f+1 good votes, whether or not the
// device goes on to use it. All of the device's syncs must pass through a tap.
func (d *Device) Tap(roster *protocol.Roster, t client.Transport) client.Transport {
	return tap{Transport: t, device: d, roster: roster}
}

type tap struct {
	client.Transport
	device *Device
	roster *protocol.Roster
}

func (t tap) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	return t.record(command, func() (client.Reply, error) { return t.Transport.Submit(ctx, node, command, epoch) })
}

func (t tap) Visit(ctx context.Context, node protocol.Node, command, query []byte, epoch uint32) (client.Reply, error) {
	return t.record(command, func() (client.Reply, error) { return client.Visit(ctx, t.Transport, node, command, query, epoch) })
}

func (t tap) record(command []byte, send func() (client.Reply, error)) (client.Reply, error) {
	if m, err := protocol.DecodeCommand(t.roster.Ledger, command); err == nil && m.Sync != nil {
		t.device.sending(m.Sync)
	}
	reply, err := send()
	roster := t.device.recorder.follow(t.roster, reply.Handovers)
	if f, bad := protocol.DecodeConfirmation(reply.Confirmation); bad == nil && t.device.recorder.certified(roster, f) {
		t.device.answered(f)
	}
	return reply, err
}

// sending notes what is new in a sync: hedged and replayed copies add nothing.
func (d *Device) sending(s *protocol.Sync) {
	d.recorder.mu.Lock()
	highest := d.recorder.highest
	d.recorder.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	r := s.Request.Release
	if e := (Event{Kind: Released, Request: r.Through, Seq: s.Segment.Last(), Amount: int64(r.Keep)}); r.Through > 0 && !d.released[e] {
		if d.released == nil {
			d.released = map[Event]bool{}
		}
		d.released[e], e.Height = true, highest
		d.addLocked(e)
	}
	if s.Request.Number > d.asked {
		d.asked = s.Request.Number
		d.addLocked(Event{Kind: Asked, Request: d.asked})
	}
}

func (d *Device) answered(f *protocol.Confirmation) {
	s := f.Result.Standing
	if s == nil || uint64(s.Device) != d.trace.Device {
		return
	}
	d.add(Event{
		Kind: Answered, Height: f.Outcome.Height, Seq: s.Tip, Request: s.Granted, Amount: int64(s.Allowance),
		Advice: max(0, int64(s.Allowance-s.Keep)), Ahead: max(0, time.Until(f.Outcome.Time.Std())-d.recorder.stepsSoFar().SetBack()),
		Left: max(0, time.Until(s.Expires.Std())),
	})
	if f.Result.Code == protocol.Held {
		d.add(Event{Kind: Held, Request: s.Granted})
	}
}

// certified counts a confirmation's votes without the help of the code under
// test, and notes its outcome. An outcome's signatures are verified only until
// it has once been seen with enough of them.
func (r *Recorder) certified(roster *protocol.Roster, f *protocol.Confirmation) bool {
	committee := roster.CommitteeOf(f.Outcome.Epoch)
	if committee == nil || f.Path.Root(f.Result.Leaf()) != f.Outcome.Results {
		return false
	}
	hash := f.Outcome.Hash(roster.Ledger)
	sighting := Sighting{Height: f.Outcome.Height, Outcome: binary.BigEndian.Uint64(hash[:])}
	r.mu.Lock()
	_, seen := r.sightings[sighting]
	r.mu.Unlock()

	voters := map[int]bool{}
	for _, v := range f.Votes {
		if v.Node >= 0 && v.Node < len(committee.Nodes) &&
			(seen || f.Outcome.SignedBy(roster.EpochID(f.Outcome.Epoch), committee.Nodes[v.Node].Key, v.Signature)) {
			voters[v.Node] = true
		}
	}
	if mayLie := (len(committee.Nodes) - 1) / 3; len(voters) < 2*mayLie+1 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sightings[sighting], r.highest = struct{}{}, max(r.highest, sighting.Height)
	return true
}

// follow returns the newest roster, after any good handovers among those given.
func (r *Recorder) follow(known *protocol.Roster, handovers [][]byte) *protocol.Roster {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.roster == nil || known.Epoch() > r.roster.Epoch() {
		r.roster = known
	}
	for _, raw := range handovers {
		if f, err := protocol.DecodeConfirmation(raw); err == nil {
			if next, err := r.roster.Follow(*f); err == nil {
				r.roster = next
			}
		}
	}
	return r.roster
}
