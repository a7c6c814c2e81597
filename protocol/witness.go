package protocol

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An accepted loss lets back in whoever the lost blocks had shut out of an account. But the committee has signed
// who was shut out, in each update that it gave the account's devices. This file has the order that shows it one.

// MaxWitnessBytes is room for an update with little news.
const MaxWitnessBytes = 32 << 10

// A Witness is a query for an update and its signed answer, encoded.
type Witness []byte

type witness struct {
	query  Query
	answer []byte
}

func (w *witness) walk(c *codec.Codec) {
	w.query.walkSigned(c)
	c.Require(w.query.Kind == QueryUpdate && !w.query.Alone, "a witness is an update that several nodes have signed")
	c.Bytes(&w.answer, MaxAnswerBytes)
}

// NewWitness joins a query to its verified answer. It returns nil if they are too long.
func NewWitness(q *Query, answer []byte) Witness {
	if len(answer) < MaxWitnessBytes {
		if w := encode((&witness{*q, answer}).walk); len(w) <= MaxWitnessBytes {
			return w
		}
	}
	return nil
}

// Account returns what the witness shows, without verifying it.
func (w Witness) Account() (*AccountView, error) {
	parts, err := decodeAs(w, (*witness).walk)
	if err != nil {
		return nil, err
	}
	answer, err := DecodeAnswer(parts.answer)
	if err != nil {
		return nil, err
	}
	u, err := answer.Update()
	if err != nil {
		return nil, err
	}
	return &u.Account, nil
}

// VerifyWitness checks that it was signed by nodes of the committee that last accepted a loss. They must all still be
// in the committee, since the keys of one that has left may have gone with its disk, and a witness can set a recovery key.
func (r *Roster) VerifyWitness(w Witness) error {
	parts, err := decodeAs(w, (*witness).walk)
	if err != nil {
		return err
	} else if r == nil || !r.LossAcceptedSince(0) {
		return Errorf(BadProof, "no loss has been accepted")
	} else if q := &parts.query; r.Committee().Rules < 4 && (q.IsSalted() || q.CorrectedAfter > 0) { // which a node of release 3 cannot read
		return Errorf(BadProof, "the update's query needs version 4 of the rules")
	}
	epoch := r.Epoch() - 1
	for !r.LossAcceptedSince(epoch) {
		epoch--
	}
	answer, err := r.Until(epoch).VerifyAnswer(&parts.query, parts.answer)
	if err == nil && slices.ContainsFunc(answer.Votes, func(v Vote) bool { return r.Committee().Index(r.CommitteeOf(epoch).Nodes[v.Node].Key) < 0 }) {
		return Errorf(BadProof, "a node that signed the update has left the committee")
	}
	return err
}

// SafeguardsLacking lists the kinds of order that shut somebody out of the account in this view, and do not in another.
func (v *AccountView) SafeguardsLacking(other *AccountView) (kinds []ActionKind) {
	isBack := func(d DeviceView) bool {
		return !d.Lost && slices.ContainsFunc(v.Devices, func(was DeviceView) bool { return was.Lost && was.Device == d.Device })
	}
	if slices.ContainsFunc(other.Devices, isBack) {
		kinds = append(kinds, ReportLost)
	}
	if v.Recovery != other.Recovery {
		kinds = append(kinds, ReplaceRecovery)
	}
	if v.Paused && !other.Paused {
		kinds = append(kinds, Pause)
	}
	isUncapped := func(d DeviceView) bool {
		return !d.Lost && !other.SalesOnly && slices.ContainsFunc(v.Devices, func(was DeviceView) bool { return !was.Lost && was.Cap < d.Cap && was.Device == d.Device })
	}
	if slices.ContainsFunc(other.Devices, isUncapped) {
		kinds = append(kinds, CapDevice)
	}
	return kinds
}

func witnessField(a *Action, c *codec.Codec) { c.Bytes((*[]byte)(&a.Witness), MaxWitnessBytes) }

func sayRestoring(a *Action) Sentence {
	return Sentence{"give ", a.Account, " back the recovery key, the pause and the reports of lost devices that an accepted loss has undone, on the proof whose bytes hash to ", digest(a.Witness)}
}
