package protocol

import (
	"encoding/base64"
	"math"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A proof of payment is a QuerySpends about one spend, the answer that f+1 nodes signed, and the handovers from the
// charter to those nodes. An answer's signature does not name an epoch, and the same keys may serve before and after an
// accepted loss. So the query's Cursor, which nodes sign and otherwise pass over, is the id of the epoch. Nobody knows
// that id before the epoch begins, so a proof cannot be passed off as a later one. See journal/proof-of-payment.md.

const (
	// ProofPrefix begins the text of a proof.
	ProofPrefix = "tallyproof1:"
	// MaxProofBytes bounds the text of a proof. It has room for over a thousand handovers of seven nodes.
	MaxProofBytes = 8 << 20
)

// Why a proof of payment is not made, or not believed. One that is forged or damaged is a BadProof.
const (
	NotAProof       Code = "not_a_proof"
	NotProvable     Code = "not_provable"
	ProofBeforeLoss Code = "proof_before_loss"
)

type paymentProof struct {
	handovers []Confirmation
	query     Query
	answer    Answer
}

func (p *paymentProof) walk(c *codec.Codec, ledger Hash) {
	walkHeader(c, ledger)
	codec.List(c, &p.handovers, math.MaxUint16, (*Confirmation).walk)
	p.query.walkSigned(c)
	c.Require(p.query.Kind == QuerySpends && len(p.query.Spends) == 1 && !p.query.Alone, "a proof is about one spend, and several nodes have signed it")
	p.answer.walk(c)
}

// ProofQuery returns the query whose answer, from the newest committee, proves one of an account's payments.
func (r *Roster) ProofQuery(account AccountID, id SpendID) Query {
	epoch := r.EpochID(r.Epoch())
	return Query{Kind: QuerySpends, Account: account, Spends: []SpendID{id}, Cursor: epoch[:]}
}

// NewProof joins such a query to its answer, which the newest committee has signed, and returns them as text.
func (r *Roster) NewProof(q *Query, a *Answer) string {
	// A lying node could add more valid votes than are needed, which would only lengthen the code.
	p := paymentProof{r.handovers, *q, Answer{a.Body, a.Votes[:min(len(a.Votes), r.Committee().F()+1)]}}
	return ProofPrefix + base64.RawURLEncoding.EncodeToString(encode(func(c *codec.Codec) { p.walk(c, r.Ledger) }))
}

// A Proven payment is what a proof says, and what its checker knows about those who signed it.
type Proven struct {
	Line // as Spelt gives it

	// Made is when the nodes signed the proof, to within QueryLifetime.
	Made Time `json:"made"`
	// Epoch is that of the committee that signed.
	Epoch uint32 `json:"epoch"`
	// SignersLeft says that too few of them are still in the committee. The proof is then only as good as their old keys are secret.
	SignersLeft bool `json:"signers_left,omitzero"`
	// LossSince says that the stewards have accepted a loss since, so the ledger may no longer have the payment.
	LossSince bool `json:"loss_since,omitzero"`
}

var errForgedProof = Errorf(BadProof, "this proof is not what the committee signed; do not rely on it, and ask for a new one")

// CheckProof verifies the text of a proof of payment. The charter is enough. Any handovers that
// the roster has besides can only count against the proof, so the caller must heed LossSince.
func (r *Roster) CheckProof(text string) (Proven, error) {
	p, err := r.readProof(text)
	if err != nil {
		return Proven{}, err
	}
	signers, err := r.Until(0).Follow(p.handovers...)
	if err != nil || int(signers.Epoch()) != len(p.handovers) {
		return Proven{}, errForgedProof
	}
	line := p.line(signers)
	if line == nil {
		return Proven{}, errForgedProof
	}
	proven := Proven{Line: line.Spelt(), Made: p.query.Time, Epoch: signers.Epoch()}

	shared := uint32(0) // the last epoch on which the proof and the checker agree
	for shared < min(r.Epoch(), proven.Epoch) && r.EpochID(shared+1) == signers.EpochID(shared+1) {
		shared++
	}
	if shared == r.Epoch() {
		return proven, nil
	}
	end := &r.handovers[shared]
	outsideTerm := line.Height > end.Outcome.Height || line.Confirmed > end.Outcome.Time
	switch {
	case end.Result.LossAccepted: // which may have undone later blocks, and later handovers
	case shared < proven.Epoch:
		return Proven{}, Errorf(BadProof, "this proof rests on another change of committee than the one that is known here; do not rely on it, and ask for a new one")
	case outsideTerm:
		return Proven{}, Errorf(BadProof, "the committee that signed this proof had retired before the payment was confirmed; do not rely on it, and ask for a new one")
	}
	seated := slices.DeleteFunc(p.answer.Votes, func(v Vote) bool { return r.Committee().Index(signers.Committee().Nodes[v.Node].Key) < 0 })
	proven.SignersLeft, proven.LossSince = len(seated) <= signers.Committee().F(), r.LossAcceptedSince(shared)
	return proven, nil
}

// readProof passes over white space, which mail adds, and a byte-order mark.
func (r *Roster) readProof(text string) (*paymentProof, error) {
	encoded, isProof := "", false
	if len(text) <= MaxProofBytes {
		encoded, isProof = strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), ProofPrefix)
	}
	if !isProof {
		return nil, Errorf(NotAProof, "this is not a proof of payment, which begins with %q; the payer or the payee can make one", ProofPrefix)
	}
	raw, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err == nil {
		var p *paymentProof
		if p, err = decodeAs(raw, func(p *paymentProof, c *codec.Codec) { p.walk(c, r.Ledger) }); err == nil {
			return p, nil
		}
	}
	switch CodeOf(err) {
	case WrongLedger:
		return nil, Errorf(WrongLedger, "this proof is of another ledger; check the charter")
	case NewerVersion:
		return nil, err
	}
	return nil, Errorf(BadProof, "this proof was changed or cut short; ask for the whole of it again")
}

// line returns the payment, or nil unless the roster's newest committee signed it for this epoch.
func (p *paymentProof) line(signers *Roster) *Line {
	epoch := signers.EpochID(signers.Epoch())
	if string(p.query.Cursor) != string(epoch[:]) || signers.AnswerMessage(&p.query, p.answer.Body).verify(signers.Committee(), p.answer.Votes) != nil {
		return nil
	}
	view, err := p.answer.View()
	if err != nil || len(view.Spends) != 1 {
		return nil
	}
	line := view.Spends[0].Line
	if line == nil || line.Kind != MovedBySpend || (SpendID{line.Device, line.Seq}) != p.query.Spends[0] || !printable(line.Ref) {
		return nil
	}
	return line
}
