package protocol

import (
	"bytes"
	"compress/flate"
	"crypto/cipher"
	"crypto/ed25519"
	"io"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Reply is what one node has gathered for a parcel. Each part has the signatures that it would have in a sync.
type Reply struct {
	Ticket    Ticket
	Handovers []Confirmation // since the parcel's epoch
	Sync      Confirmation
	Verdicts  []Confirmation // on those of the parcel's Pursued that the ledger has judged

	// The node has put these in the questions.
	Node   PublicKey
	Time   Time
	NoNews bool // see Parcel.MayOmitNews
	// Answers has one for each question. It is empty for a question that Parcel.Asks is false of.
	Answers []CarriedAnswer
}

// A CarriedAnswer is an encoded Answer, with the Height that the node put in the question.
type CarriedAnswer struct {
	Height uint64
	Answer []byte
}

const (
	replySection  = lastSection + 1
	maxReplyPlain = 4 << 20
	maxHandovers  = 4096
)

func (r *Reply) walk(c *codec.Codec) {
	r.Ticket.walk(c)
	codec.List(c, &r.Handovers, maxHandovers, (*Confirmation).walk)
	r.Sync.walk(c)
	codec.List(c, &r.Verdicts, MaxPursued, (*Confirmation).walk)
	c.Fixed(r.Node[:])
	codec.Number(c, &r.Time)
	c.Flag(&r.NoNews)
	codec.List(c, &r.Answers, maxQuestions, func(a *CarriedAnswer, c *codec.Codec) {
		codec.Number(c, &a.Height)
		c.Bytes(&a.Answer, maxReplyPlain)
	})
	c.Require(len(r.Answers) == len(r.Ticket.Questions), "it does not have an answer for each question")
}

// Question returns one of the ticket's questions as the node put it to its peers.
func (r *Reply) Question(i int, key PublicKey) *Query {
	q := r.Ticket.Questions[i]
	if q.Key, q.Node, q.Time, q.Height = key, r.Node, r.Time, r.Answers[i].Height; r.NoNews {
		q.Limit = 0
	}
	return &q
}

// Asks reports whether a reply must answer a question, given the roster that it leads to. Nodes refuse a lost device all but
// questions about its receipts. After an accepted loss, a question from before it may name heights of another history.
func (r *Reply) Asks(roster *Roster, packedIn uint32, i int) bool {
	s := r.Sync.Result.Standing
	return s != nil && !roster.LossAcceptedSince(packedIn) && (!s.Lost || r.Ticket.Questions[i].Kind == QuerySpends)
}

// MayOmitNews reports whether the reply is to a parcel that has had its turn. Whoever keeps such a parcel can deliver it
// again and again, and could tell from a growing reply that the account was being paid. So it gets only news that fits its Room.
func (r *Reply) MayOmitNews() bool {
	s := r.Sync.Result.Standing
	if s == nil || s.Request > r.Ticket.Request || r.Time > r.Sync.WonBy().Add(PeriodOf(time.Hour)) {
		return true
	}
	// A grant that has kept an earlier one's expiry does not show its age, but a repeat of its request is stale after that hour.
	return r.Sync.WonBy() < s.Expires.Add(-s.Lifetime) && r.Sync.Result.Code == StaleRequest
}

func replyCipher(secret Hash) cipher.AEAD {
	aead, _ := cipher.NewGCMWithRandomNonce(cipherFor(secret, replySection)) // it is AES
	return aead
}

// SealReply returns a reply's bytes, and reports whether it fitted the ticket's room. If not, that is doubled until it does.
func (p *Parcel) SealReply(ledger Hash, r *Reply) (raw []byte, fits bool) {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid
	_, _ = w.Write(encode(r.walk))                             // a buffer takes all
	_ = w.Close()
	size, public := p.Room, 0
	for i := range r.Handovers {
		public += len(r.Handovers[i].Encode())
	}
	for size+public < packed.Len() {
		size *= 2
	}
	const overhead = 256
	packed.Write(make([]byte, max(0, min(size+public, MaxParcelBytes-overhead)-packed.Len())))
	e := Envelope{Cover: p.Cover}
	e.Reply = true
	e.Sections[0] = replyCipher(p.secret).Seal(nil, nil, packed.Bytes(), e.encode(ledger))
	return e.Encode(ledger), size == p.Room
}

// OpenReply reads a reply to the parcel, as a node that checks it does. It verifies nothing that the committee has signed.
func (p *Parcel) OpenReply(ledger Hash, e *Envelope) (*Reply, error) {
	cover := p.Cover
	if cover.Reply = true; e.Cover != cover {
		return nil, errNotOurs
	}
	return e.openReply(ledger, p.secret)
}

// OpenReply reads a reply to one of a device's own parcels. It verifies nothing that the committee has signed.
func (e *Envelope) OpenReply(ledger Hash, key ed25519.PrivateKey) (*Reply, error) {
	return e.openReply(ledger, parcelSecret(ledger, key, e.ID))
}

var errNotOurs = Errorf(NotYours, "this is the reply to another device's parcel, or it has been altered; ask the carrier for this device's")

// NotYours refuses a reply that a device cannot open.
const NotYours Code = "not_yours"

func (e *Envelope) openReply(ledger, secret Hash) (*Reply, error) {
	if !e.Reply {
		return nil, Errorf(Malformed, "this is a parcel, and not its reply; it must first be delivered")
	}
	packed, err := replyCipher(secret).Open(nil, nil, e.Sections[0], e.encode(ledger))
	if err != nil {
		return nil, errNotOurs
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxReplyPlain))
	if err != nil {
		return nil, errFalseReply
	}
	r, err := decodeAs(plain, (*Reply).walk)
	if err == ErrNewer {
		return nil, err
	} else if err != nil || r.Ticket.id(ledger) != e.ID {
		return nil, errFalseReply
	}
	return r, nil
}

var errFalseReply = Errorf(BadProof, "the committee did not sign this reply; nothing is lost, so have the parcel delivered again, or pack another")

// Findings are a reply's answers, verified.
type Findings struct {
	Roster *Roster // as it was when the reply was made

	Asked   *Query // the question that Update answers; both are nil if there was none
	Update  *Update
	Witness Witness
	Card    *NameCard
	// Spends has what the ledger said of single entries, by Height.
	Spends map[SpendName]SpendView
	Height uint64
}

// A SpendName names an entry, of which a fork has several under one number.
type SpendName struct {
	SpendID
	Entry ShortHash
}

// VerifyReply checks all that a reply says to a key, whose parcel was packed in an epoch that the roster knows. The reply must be whole.
func (r *Roster) VerifyReply(reply *Reply, key PublicKey, packedIn uint32) (*Findings, error) {
	found, err := r.verifyReply(reply, key, packedIn)
	if err != nil && err != ErrNewer {
		err = errFalseReply
	}
	return found, err
}

func (r *Roster) verifyReply(reply *Reply, key PublicKey, packedIn uint32) (*Findings, error) {
	newest, err := r.Follow(reply.Handovers...) // so that it goes by the handovers that it knows already
	epoch := packedIn + uint32(len(reply.Handovers))
	if err != nil {
		return nil, err
	} else if epoch > newest.Epoch() || reply.Sync.Result.Command != reply.Ticket.Sync || reply.NoNews && !reply.MayOmitNews() {
		return nil, errFalseReply
	}
	found := &Findings{Roster: newest.Until(epoch), Spends: map[SpendName]SpendView{}, Height: reply.Sync.Outcome.Height}
	if err := found.Roster.Verify(&reply.Sync); err != nil {
		return nil, err
	}
	for i := range reply.Verdicts {
		verdict := &reply.Verdicts[i]
		if err := found.Roster.Verify(verdict); err != nil {
			return nil, err
		} else if verdict.Outcome.Height <= reply.Sync.Outcome.Height { // a liar could bring an old one for ever
			return nil, errFalseReply
		}
		found.Height = max(found.Height, verdict.Outcome.Height)
	}
	for i, a := range reply.Answers {
		if !reply.Asks(found.Roster, packedIn, i) && len(a.Answer) == 0 {
			continue
		} else if !reply.Asks(found.Roster, packedIn, i) || a.Height < found.Height {
			return nil, errFalseReply
		}
		found.Height = a.Height
		if err := found.add(reply.Question(i, key), a.Answer); err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (f *Findings) add(q *Query, raw []byte) (err error) {
	switch q.Kind {
	case QueryUpdate:
		if f.Update, err = f.Roster.VerifyUpdate(q, raw); err == nil {
			f.Asked, f.Witness, f.Height = q, NewWitness(q, raw), f.Update.Account.Height
		}
		return err
	case QueryName:
		f.Card, err = f.Roster.VerifyName(q, raw)
		return err
	}
	answer, err := f.Roster.VerifyAnswer(q, raw)
	if err != nil {
		return err
	}
	view, err := answer.View()
	if err != nil || len(view.Spends) != len(q.ShortHashes) {
		return errFalseReply
	}
	for i, v := range view.Spends {
		f.Spends[SpendName{q.Spends[i], q.ShortHashes[i]}] = v
	}
	return nil
}
