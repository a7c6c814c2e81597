package protocol

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Charter founds a ledger: it names the first committee, the stewards and
// the periods. It is kept as JSON, and never changes.
type Charter struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Founded Time   `json:"founded"`

	GrantLifetime Period `json:"grant_lifetime_ms"`
	ClaimWindow   Period `json:"claim_window_ms"` // from expiry until a hold may be advanced
	// AdvancePercent caps an account's advances, as a share of its credit limit.
	AdvancePercent int `json:"advance_percent"`

	Stewards  []Steward `json:"stewards"`
	Threshold int       `json:"threshold"` // how many stewards must sign

	SealKey PublicKey `json:"seal_key"` // the box key to which receipts' tails are sealed
	Nodes   []Node    `json:"nodes"`

	// Signatures are the stewards', of the ledger's id. They are not part of it.
	Signatures []Endorsement `json:"signatures"`
}

// The periods and the cap that a new charter should have, lacking a reason.
const (
	DefaultGrantLifetime  = 14 * 24 * time.Hour
	DefaultAdvancePercent = 50
)

// maxPeriod is a century: far from overflow.
const maxPeriod = Period(100 * 365 * 24 * time.Hour / time.Millisecond)

// A Steward is one of those who govern the cooperative.
type Steward struct {
	Name string    `json:"name"`
	Key  PublicKey `json:"key"`
}

// A Node is one of the committee's machines.
type Node struct {
	Name       string    `json:"name"`
	Key        PublicKey `json:"key"`         // signs all that the node says, and is its TLS identity
	BoxKey     PublicKey `json:"box_key"`     // receives SealSecret
	SealSecret []byte    `json:"seal_secret"` // the secret of the charter's SealKey; see BoxSecret.Wrap

	Peer string `json:"peer"`         // host:port, for other nodes
	API  string `json:"api"`          // host:port, for clients that pin Key
	Web  string `json:"web,omitzero"` // a URL of the same API that browsers accept
}

func (n *Node) walk(c *codec.Codec) {
	walkText(c, &n.Name, MaxNameBytes)
	c.Fixed(n.Key[:])
	c.Fixed(n.BoxKey[:])
	c.Bytes(&n.SealSecret, 128)
	for _, address := range []*string{&n.Peer, &n.API, &n.Web} {
		walkText(c, address, 300)
	}
}

// A Committee is the 3f+1 nodes that sign the outcomes of one epoch.
type Committee struct {
	Epoch uint32 `json:"epoch"`
	Nodes []Node `json:"nodes"`
}

func (m *Committee) walk(c *codec.Codec) {
	codec.Number(c, &m.Epoch)
	codec.List(c, &m.Nodes, MaxNodes, (*Node).walk)
}

// F is how many of the nodes may lie.
func (m *Committee) F() int { return (len(m.Nodes) - 1) / 3 }

// Quorum is 2f+1.
func (m *Committee) Quorum() int { return 2*m.F() + 1 }

// Index returns the place of the node whose Key is key, or -1.
func (m *Committee) Index(key PublicKey) int {
	return slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Key == key })
}

// Check refuses a committee that could not work.
func (m *Committee) Check() error {
	if len(m.Nodes)%3 != 1 {
		return Errorf(BadCharter, "a committee has 3f+1 nodes (4, 7, 10, ...), not %d", len(m.Nodes))
	}
	seen := map[PublicKey]bool{{}: true}
	for _, n := range m.Nodes {
		if seen[n.Key] {
			return Errorf(BadCharter, "node %q lacks a key, or has another node's", n.Name)
		}
		seen[n.Key] = true
	}
	return nil
}

func (h *Charter) walk(c *codec.Codec) {
	codec.Number(c, &h.Version)
	refuseUnless(c, h.Version == Version, NewerVersion, "this Tallyline does not know the charter's version; upgrade it")
	walkText(c, &h.Name, MaxNameBytes)
	codec.Number(c, &h.Founded)
	codec.Number(c, &h.GrantLifetime)
	codec.Number(c, &h.ClaimWindow)
	codec.Number(c, &h.AdvancePercent)
	codec.List(c, &h.Stewards, MaxStewards, func(s *Steward, c *codec.Codec) {
		walkText(c, &s.Name, MaxNameBytes)
		c.Fixed(s.Key[:])
	})
	codec.Number(c, &h.Threshold)
	c.Fixed(h.SealKey[:])
	codec.List(c, &h.Nodes, MaxNodes, (*Node).walk)
}

// ID returns the ledger's id.
func (h *Charter) ID() Hash { return HashOf(purpose("ledger").tagged(Hash{}, h.walk)) }

func (h *Charter) message() []byte { return purpose("charter").tagged(h.ID(), func(*codec.Codec) {}) }

// Sign adds a steward's signature.
func (h *Charter) Sign(key ed25519.PrivateKey) {
	h.Signatures = endorse(h.Signatures, key, h.message())
}

// IsSteward reports whether key is a steward's.
func (h *Charter) IsSteward(key PublicKey) bool {
	return slices.ContainsFunc(h.Stewards, func(s Steward) bool { return s.Key == key })
}

// StewardsAmong counts the stewards in a verified list of signatures.
func (h *Charter) StewardsAmong(list []Endorsement) (n int) {
	for _, e := range list {
		if h.IsSteward(e.Key) {
			n++
		}
	}
	return n
}

// CheckDraft is Check for a charter that too few stewards may have signed yet.
func (h *Charter) CheckDraft() error {
	if err := decode(encode(h.walk), new(Charter).walk); err != nil {
		return err
	}
	keys := map[PublicKey]bool{}
	for _, s := range h.Stewards {
		keys[s.Key] = true
	}
	switch {
	case h.GrantLifetime <= 0 || max(h.GrantLifetime, h.ClaimWindow) > maxPeriod:
		return Errorf(BadCharter, "the grant lifetime and the claim window must be from a millisecond to a century")
	case h.AdvancePercent > 100:
		return Errorf(BadCharter, "advances are capped at 0 to 100 percent of a credit limit")
	case h.Threshold < 1 || h.Threshold > len(h.Stewards) || len(keys) < len(h.Stewards) || keys[PublicKey{}]:
		return Errorf(BadCharter, "the stewards need a key each, and a threshold from 1 to their number")
	case h.SealKey == PublicKey{}:
		return Errorf(BadCharter, "the charter has no sealing key")
	}
	if err := (&Committee{Nodes: h.Nodes}).Check(); err != nil {
		return err
	}
	return verifyEndorsements(h.Signatures, h.message())
}

// Check refuses a charter that could not work, or that too few stewards signed.
func (h *Charter) Check() error {
	if err := h.CheckDraft(); err != nil {
		return err
	}
	if n := h.StewardsAmong(h.Signatures); n < h.Threshold {
		return Errorf(BadCharter, "%d stewards have signed the charter, and it needs %d", n, h.Threshold)
	}
	return nil
}

// ParseCharter reads a charter's JSON, checks it, and returns its roster.
func ParseCharter(text []byte) (*Roster, error) {
	h := new(Charter)
	if err := json.Unmarshal(text, h); err != nil {
		return nil, Errorf(BadCharter, "this is not a charter: %v", err)
	}
	return NewRoster(h)
}
