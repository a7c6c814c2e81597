package protocol

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Base is an exact state of the ledger, from which a stopped committee could go on.
type Base struct {
	Height  uint64 `json:"height"`
	Time    Time   `json:"time"`
	Outcome Hash   `json:"outcome"`
	// Ends says that its last block is a handover with no certificate. A device may hold one, so the epoch can end in no other way.
	Ends bool `json:"ends,omitzero"`
}

func (b *Base) walk(c *codec.Codec) {
	codec.Number(c, &b.Height)
	codec.Number(c, &b.Time)
	c.Fixed(b.Outcome[:])
	c.Flag(&b.Ends)
}

// Encode returns the base's bytes.
func (b Base) Encode() []byte { return encode(b.walk) }

// DecodeBase reads what Encode wrote.
func DecodeBase(b []byte) (*Base, error) { return decodeAs(b, (*Base).walk) }

// Frozen is what a frozen node tells the stewards. Nothing proves it.
type Frozen struct {
	// Ticket is drawn when the node's process starts, and is never saved. An order that names it is newer than any vote
	// that the node may have forgotten.
	Ticket ShortHash `json:"ticket"`
	// Bases are those that the node would endorse. It has none while it fetches blocks.
	Bases []Base `json:"bases"`
	// Lacking are those of Bases whose blocks it has not got.
	Lacking []Base `json:"lacking,omitempty"`
	// BeforeHandovers are the bases after which a peer's archive ends in a handover.
	BeforeHandovers []Base `json:"before_handovers,omitempty"`
	// Promised is the encoded order that any other must now outrank, if there is one.
	Promised []byte `json:"promised,omitempty"`
	// Mirrors has the certified height of each of the node's mirrors, by address, or nil for one that does not answer.
	Mirrors map[string]*uint64 `json:"mirrors,omitempty"`
}

// A Plan is what the stewards sign about a recovery.
type Plan struct {
	Base Base `json:"base"`
	// Rank settles rival orders.
	Rank    uint64      `json:"rank"`
	Tickets []ShortHash `json:"tickets"`
}

// planMark begins a plan, and no handover.
const planMark = "plan"

func (p *Plan) walk(c *codec.Codec) {
	mark := []byte(planMark)
	c.Fixed(mark)
	c.Require(string(mark) == planMark, "it is not a plan")
	p.Base.walk(c)
	codec.Number(c, &p.Rank)
	codec.List(c, &p.Tickets, MaxNodes, func(t *ShortHash, c *codec.Codec) { c.Fixed(t[:]) })
}

// planField puts the plan in bytes that version 1 of the rules passes over, so that one recovery serves under every version.
func planField(a *Action, c *codec.Codec) {
	raw := a.Handover
	if a.Plan != nil {
		raw = encode(a.Plan.walk)
	}
	if c.Bytes(&raw, MaxCommandBytes); !c.Reading() {
		return
	}
	if plan, err := decodeAs(raw, (*Plan).walk); err == nil {
		a.Plan = plan
	} else {
		a.Handover = raw
	}
}

func walkNode(place *int, c *codec.Codec) { codec.Number(c, place) }

// checkRecovery refuses an order to recover that names too few archives, or hides its plan from those who sign it.
func (a *Action) checkRecovery() error {
	places := a.Archives
	distinct := len(slices.Compact(slices.Clone(places)))
	if len(places) > 0 && (distinct < max(len(places), a.Committee.Quorum()) || !slices.IsSorted(places) || places[distinct-1] >= len(a.Committee.Nodes)) {
		return Errorf(BadCommittee, "a recovery keeps the archives of at least %d different nodes", a.Committee.Quorum())
	}
	if _, err := decodeAs(a.Handover, (*Plan).walk); err == nil {
		return Errorf(Malformed, "the order has a plan where its file should have a handover")
	}
	return nil
}

func sayRecovery(a *Action) Sentence {
	s := Sentence{"start the committee afresh as epoch ", a.Committee.Epoch}
	if p := a.Plan; p != nil {
		switch date := p.Base.Time.Std().Format(time.DateTime + " MST"); {
		case p.Base.Ends:
			s = Sentence{"finish the handover to epoch ", a.Committee.Epoch, " that was begun in block ", p.Base.Height, " of ", date}
		case p.Base.Height == 0:
			s = append(s, " from an EMPTY ledger")
		default:
			s = append(s, " from block ", p.Base.Height, " of ", date)
		}
	}
	if a.Lead > 0 {
		s = append(s, ", with the ledger's time up to ", a.Lead, " ahead")
	}
	if len(a.Archives) == 0 {
		return append(s, ", keeping every confirmation")
	}
	var names []string
	for _, place := range a.Archives {
		names = append(names, a.Committee.Nodes[place].Name)
	}
	return append(s, ", LOSING every confirmed payment that is in none of the archives of ", strings.Join(names, ", "))
}

// CompareRank is positive if o outranks p. Both must have plans. It is zero only for the very same bytes, since two
// copies of one order with different signatures make different blocks.
func (o *Order) CompareRank(p *Order) int {
	first, second := HashOf(encode(o.walk)), HashOf(encode(p.walk))
	return cmp.Or(cmp.Compare(o.Action.Plan.Rank, p.Action.Plan.Rank), cmp.Compare(len(o.Signatures), len(p.Signatures)), bytes.Compare(first[:], second[:]))
}

// A Motion is an order to recover, the handover that it leads to, and the nodes that have endorsed that. Each of them
// has promised to sign nothing more in its epoch, except under an order that ranks as high. Only nodes use it.
type Motion struct {
	Order        Order
	Handover     Confirmation // with no votes
	Endorsements []Endorsement
}

func (m *Motion) walkSigned(c *codec.Codec) {
	m.Order.walk(c)
	c.Require(m.Order.Action.Plan != nil, "the order has no plan")
	m.Handover.walk(c)
}

// Walk writes or reads the motion.
func (m *Motion) Walk(c *codec.Codec) {
	m.walkSigned(c)
	codec.List(c, &m.Endorsements, MaxNodes, (*Endorsement).walk)
}

func (m *Motion) message(epochID Hash) []byte { return purpose("motion").tagged(epochID, m.walkSigned) }

// ID identifies the motion, whoever has endorsed it.
func (m *Motion) ID() Hash { return HashOf(encode(m.walkSigned)) }

// Endorse adds a node's endorsement.
func (m *Motion) Endorse(epochID Hash, key ed25519.PrivateKey) {
	m.Endorsements = endorse(m.Endorsements, key, m.message(epochID))
}

// Carried reports whether a verified motion has 2f+1 endorsements, among them that of each node whose archive its order names.
func (m *Motion) Carried(committee *Committee) bool {
	missing := func(place int) bool {
		return !slices.ContainsFunc(m.Endorsements, func(e Endorsement) bool { return committee.Index(e.Key) == place })
	}
	return len(m.Endorsements) >= committee.Quorum() && !slices.ContainsFunc(m.Order.Action.Archives, missing)
}

// Base returns the state that the motion's handover leaves.
func (m *Motion) Base(ledger Hash) Base {
	o := &m.Handover.Outcome
	return Base{o.Height, o.Time, o.Hash(ledger), true}
}

// VerifyMotion checks that nodes of the newest committee endorsed a motion, for their own epoch. It does not judge the order.
func (r *Roster) VerifyMotion(m *Motion) error {
	stranger := func(e Endorsement) bool { return r.Committee().Index(e.Key) < 0 }
	if m.Handover.Outcome.Epoch != r.Epoch() || slices.ContainsFunc(m.Endorsements, stranger) {
		return Errorf(BadProof, "the motion is not this committee's")
	}
	return verifyEndorsements(m.Endorsements, m.message(r.EpochID(r.Epoch())))
}
