package protocol

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"
)

// A Roster is all that a party needs to verify what the committee signs: the
// charter, and the handovers from each committee to the next. It never
// changes, so it can be shared; Follow returns a new one.
type Roster struct {
	Charter *Charter
	Ledger  Hash // the ledger's id

	first     Committee
	handovers []Confirmation // handovers[e] ends epoch e
	memory    *voteMemory    // nil unless Remembering
}

// NewRoster checks a charter and starts a roster from it.
func NewRoster(h *Charter) (*Roster, error) {
	if err := h.Check(); err != nil {
		return nil, err
	}
	return &Roster{Charter: h, Ledger: h.ID(), first: *h.committee()}, nil
}

// Epoch is the newest epoch that the roster knows.
func (r *Roster) Epoch() uint32 { return uint32(len(r.handovers)) }

// Committee returns the newest committee.
func (r *Roster) Committee() *Committee { return r.CommitteeOf(r.Epoch()) }

// CommitteeOf returns an epoch's committee, or nil if it is not known.
func (r *Roster) CommitteeOf(epoch uint32) *Committee {
	switch {
	case epoch == 0:
		return &r.first
	case epoch > r.Epoch():
		return nil
	}
	return r.handovers[epoch-1].Result.Committee
}

// EpochID is what an epoch's nodes sign under: the ledger's id, or the hash of the outcome that began the epoch.
// An epoch that was rolled back may have had the same number and keys, but it had another id. It is zero if the
// epoch is not known.
func (r *Roster) EpochID(epoch uint32) Hash {
	switch {
	case epoch == 0:
		return r.Ledger
	case epoch > r.Epoch():
		return Hash{}
	}
	return r.handovers[epoch-1].Outcome.Hash(r.Ledger)
}

// LastExpiry is when all the grants that were won up to a time have expired, as far as the roster knows their epochs.
func (r *Roster) LastExpiry(wonBy Time) Time {
	last := wonBy.Add(r.Committee().GrantLifetime)
	for epoch, h := range r.handovers {
		last = max(last, min(wonBy, h.Outcome.Time).Add(r.CommitteeOf(uint32(epoch)).GrantLifetime))
	}
	return last
}

// HandoversSince returns the handovers that a party lacks if its newest epoch
// is epoch. The caller must not change them.
func (r *Roster) HandoversSince(epoch uint32) []Confirmation {
	return slices.Clip(r.handovers[min(epoch, r.Epoch()):])
}

// LossAcceptedSince reports whether the stewards accepted a loss of blocks in an epoch, or a later one.
func (r *Roster) LossAcceptedSince(epoch uint32) bool {
	return slices.ContainsFunc(r.HandoversSince(epoch), func(h Confirmation) bool { return h.Result.LossAccepted })
}

// BeginningOrder names the order to recover that began the newest epoch. It is zero if none did.
func (r *Roster) BeginningOrder() ShortHash {
	if r.Epoch() == 0 {
		return ShortHash{}
	}
	return r.handovers[r.Epoch()-1].Result.Command
}

// BegunBy reports whether this very order to recover began the newest epoch, or finished the handover that did.
func (r *Roster) BegunBy(o *Order) bool {
	if p := o.Action.Plan; p != nil && p.Base.Ends && p.Base.Outcome == r.EpochID(r.Epoch()) {
		return true
	}
	return r.BeginningOrder() == o.ID(r.Ledger).ShortHash()
}

// Outlived reports whether an order is one to recover, and is stale: the epoch that it would begin was begun by
// something else, or is over.
func (r *Roster) Outlived(o *Order) bool {
	return o.Action.Kind == Recover && o.Action.Committee.Epoch <= r.Epoch() && !r.BegunBy(o)
}

// LossesBefore counts the losses that were accepted before an epoch.
func (r *Roster) LossesBefore(epoch uint32) (losses uint32) {
	for _, h := range r.handovers {
		if h.Result.LossAccepted && h.Outcome.Epoch < epoch {
			losses++
		}
	}
	return losses
}

// Follow verifies handovers, in order, and returns the roster that they lead
// to. It passes over those that r already has.
func (r *Roster) Follow(handovers ...Confirmation) (*Roster, error) {
	for _, h := range handovers {
		if h.Outcome.Epoch < r.Epoch() {
			continue
		}
		if err := r.Verify(&h); err != nil {
			return nil, err
		}
		var err error
		if r, err = r.FollowAgain(h); err != nil || r.Committee().Check() != nil {
			return nil, errNoHandover
		}
	}
	return r, nil
}

var errNoHandover = Errorf(BadProof, "the confirmation is not a handover to the next committee")

// FollowAgain adds the next handover, and checks no signature. It is only for one that the caller itself saved after Follow had passed it.
func (r *Roster) FollowAgain(h Confirmation) (*Roster, error) {
	if next := h.Result.Committee; next == nil || next.Epoch != r.Epoch()+1 {
		return nil, errNoHandover
	}
	longer := *r
	longer.handovers = append(slices.Clip(r.handovers), h)
	return &longer, h.Result.Extension.Understood()
}

// StillSeated reports whether more than f of a known epoch's votes name nodes of the newest committee. It does not verify them.
func (r *Roster) StillSeated(t *Certificate) bool {
	signers, present, seated := r.CommitteeOf(t.Outcome.Epoch).Nodes, r.Committee(), 0
	for _, vote := range t.Votes {
		if uint(vote.Node) < uint(len(signers)) && present.Index(signers[vote.Node].Key) >= 0 {
			seated++
		}
	}
	return seated > present.F()
}

// Outdated reports whether the ledger has moved to rules that this build lacks. A device can go on, but should be updated.
func (r *Roster) Outdated() bool { return r.Committee().Rules > NewestRules }

// Until returns the roster as it was in an epoch.
func (r *Roster) Until(epoch uint32) *Roster {
	earlier := *r
	earlier.handovers = r.handovers[:min(epoch, r.Epoch())]
	return &earlier
}

// HandoversText returns all the handovers, in base64, one on each line.
func (r *Roster) HandoversText() (text []byte) {
	for _, h := range r.handovers {
		text = append(base64.StdEncoding.AppendEncode(text, h.Encode()), '\n')
	}
	return text
}

// FollowText follows what HandoversText wrote, for as far as it verifies. It ignores the rest, since any node can
// supply those handovers again.
func (r *Roster) FollowText(text []byte) *Roster {
	for line := range bytes.FieldsSeq(text) {
		raw, _ := base64.StdEncoding.AppendDecode(nil, line) // what is cut short does not decode
		handover, err := DecodeConfirmation(raw)
		if err != nil {
			break
		}
		if later, err := r.Follow(*handover); err == nil {
			r = later
		}
	}
	return r
}

// Verify checks that 2f+1 nodes signed the confirmation's result. If they did, but it has
// a field that this build must understand and does not, the error is ErrNewer.
func (r *Roster) Verify(f *Confirmation) error {
	if f.Path.Root(f.Result.Leaf()) != f.Outcome.Results {
		return Errorf(BadProof, "the result is not one that the committee signed")
	}
	return cmp.Or(r.VerifyCertificate(&f.Certificate), f.Result.Extension.Understood())
}

// VerifyCertificate checks that 2f+1 nodes signed the outcome, in their own epoch.
func (r *Roster) VerifyCertificate(t *Certificate) error {
	if r.OutOfOffice(t.Outcome) {
		return Errorf(BadProof, "the committee that signed was not in office at height %d", t.Outcome.Height)
	}
	return r.VerifyVotes(t)
}

// OutOfOffice reports whether the handovers put an outcome's height outside its epoch.
func (r *Roster) OutOfOffice(o Outcome) bool {
	return o.Epoch < r.Epoch() && o.Height > r.handovers[o.Epoch].Outcome.Height ||
		o.Epoch > 0 && o.Epoch <= r.Epoch() && o.Height <= r.handovers[o.Epoch-1].Outcome.Height
}

// VerifyVotes checks that 2f+1 nodes of the outcome's epoch signed it, whatever its height.
func (r *Roster) VerifyVotes(t *Certificate) error {
	o := &t.Outcome
	committee := r.CommitteeOf(o.Epoch)
	switch {
	case committee == nil:
		return Errorf(UnknownCommittee, "this is signed by a committee that is not known here yet; sync, then try again")
	case len(t.Votes) < committee.Quorum():
		return Errorf(BadProof, "%d nodes have signed, and it takes %d", len(t.Votes), committee.Quorum())
	}
	return r.verifyEach(committee, o.message(r.EpochID(o.Epoch)), t.Votes)
}

// verifyEach checks that votes are signatures of a message by different nodes of a committee.
func (r *Roster) verifyEach(committee *Committee, message []byte, votes []Vote) error {
	previous := -1
	for _, v := range votes {
		if v.Node <= previous || v.Node >= len(committee.Nodes) {
			return Errorf(BadProof, "the votes are not from different nodes of the committee")
		}
		if !r.memory.signed(committee.Nodes[v.Node].Key, message, v.Signature) {
			return Errorf(BadSignature, "a node's signature is not valid: this is forged, or from another ledger")
		}
		previous = v.Node
	}
	return nil
}
