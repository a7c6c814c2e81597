package protocol

import (
	"maps"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A NameCard proves an account's name to anyone, with no network. It is the answer to a QueryName: f+1 nodes have
// signed it, so at least one honest node has. It does not prove that whoever shows it owns the account, nor
// that the stewards have not corrected the name since.
type NameCard struct {
	Name  string
	Epoch uint32 // of the committee that signed
	Votes []Vote
}

// NameCardLife is how long a card outlasts its committee. A printed code must not lose
// its name at each change of committee, but retired keys cannot be trusted for ever.
const NameCardLife = Period(365 * 24 * time.Hour / time.Millisecond)

func (n *NameCard) walk(c *codec.Codec) {
	walkText(c, &n.Name, MaxLongNameBytes)
	codec.Number(c, &n.Epoch)
	codec.List(c, &n.Votes, MaxNodes, (*Vote).walk)
}

// Encode returns the card's bytes.
func (n *NameCard) Encode() []byte { return encode(n.walk) }

// DecodeNameCard reads a card without verifying it.
func DecodeNameCard(card []byte) (*NameCard, error) { return decodeAs(card, (*NameCard).walk) }

// nameMessage is what nodes sign for a QueryName. It leaves the query out, so that a card need not carry its hash.
// It has the number of accepted losses, if any, since the same keys may have given the account another name before one.
func nameMessage(ledger Hash, account AccountID, name string, losses uint32) AnswerMessage {
	return purpose("name").tagged(ledger, func(c *codec.Codec) {
		codec.Number(c, &account)
		if walkText(c, &name, MaxLongNameBytes); losses > 0 {
			codec.Number(c, &losses)
		}
	})
}

// AttestedName returns the name on an encoded card, if the card is valid for the account at the given time.
func (r *Roster) AttestedName(account AccountID, card []byte, now Time) (name string, attested bool) {
	n, err := DecodeNameCard(card)
	if err != nil || !r.honours(n, now) || nameMessage(r.Ledger, account, n.Name, r.LossesBefore(n.Epoch)).verify(r.CommitteeOf(n.Epoch), n.Votes) != nil {
		return "", false
	}
	return n.Name, true
}

// CardLasts reports whether an encoded card, whose signatures were verified when it came, is still valid at the given time.
func (r *Roster) CardLasts(card []byte, now Time) bool {
	n, err := DecodeNameCard(card)
	return err == nil && r.honours(n, now)
}

func (r *Roster) honours(n *NameCard, now Time) bool {
	inDate := n.Epoch == r.Epoch() || n.Epoch < r.Epoch() && now <= r.handovers[n.Epoch].Outcome.Time.Add(NameCardLife)
	return inDate && !r.LossAcceptedSince(n.Epoch) // after a loss, the number may be another member's
}

// IsLaterCard reports whether an encoded card claims to be from a committee that the roster has not reached.
func (r *Roster) IsLaterCard(card []byte) bool {
	n, err := DecodeNameCard(card)
	return err == nil && n.Epoch > r.Epoch()
}

// VerifyName is VerifyAnswer for a QueryName.
func (r *Roster) VerifyName(q *Query, raw []byte) (*NameCard, error) {
	a, err := r.VerifyAnswer(q, raw)
	if err != nil {
		return nil, err
	}
	// A Byzantine node could add more valid votes than are needed, which would lengthen every payment request that
	// carries the card.
	return &NameCard{Name: string(a.Body), Epoch: r.Epoch(), Votes: a.Votes[:min(len(a.Votes), r.Committee().F()+1)]}, nil
}

// Names are those of the accounts that some lines of a statement mention.
type Names map[AccountID]string

func (names *Names) walk(c *codec.Codec) {
	var previous AccountID
	accounts := slices.AppendSeq(make([]AccountID, 0, len(*names)), maps.Keys(*names))
	slices.Sort(accounts)
	codec.List(c, &accounts, MaxPage, func(id *AccountID, c *codec.Codec) {
		codec.Step(c, id, previous)
		name := (*names)[*id]
		if walkText(c, &name, MaxLongNameBytes); c.Reading() {
			if *names == nil {
				*names = Names{}
			}
			(*names)[*id] = name
		}
		previous = *id
	})
}
