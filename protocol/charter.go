package protocol

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Charter founds a ledger: it has the first bylaws and the first nodes. It is kept
// as JSON, and never changes. Roster.Committee has the bylaws and the nodes of today.
type Charter struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Founded Time   `json:"founded"`

	Bylaws
	Nodes []Node `json:"nodes"`

	// Signatures are the stewards', of the ledger's id. They are not part of it.
	Signatures []Endorsement `json:"signatures"`
}

// A Node is one of the committee's machines.
type Node struct {
	Name       string    `json:"name"`
	Key        PublicKey `json:"key"`                  // signs all that the node says, and is its TLS identity
	BoxKey     PublicKey `json:"box_key"`              // receives SealSecret
	SealSecret []byte    `json:"seal_secret,omitzero"` // the Secrets that no earlier committee has given it, wrapped

	Peer string `json:"peer"`         // host:port, for other nodes
	API  string `json:"api"`          // host:port, for clients that pin Key
	Web  string `json:"web,omitzero"` // a URL of the same API that browsers accept
}

const maxAddressBytes = 300

func (n *Node) walk(c *codec.Codec) {
	walkText(c, &n.Name, MaxNameBytes)
	c.Fixed(n.Key[:])
	c.Fixed(n.BoxKey[:])
	c.Bytes(&n.SealSecret, MaxCommandBytes)
	for _, address := range []*string{&n.Peer, &n.API, &n.Web} {
		walkText(c, address, maxAddressBytes)
	}
}

// A Committee is the 3f+1 nodes that sign the outcomes of one epoch, with the bylaws that they work under.
type Committee struct {
	Epoch uint32 `json:"epoch"`
	Bylaws
	Nodes []Node `json:"nodes"`
}

func (m *Committee) walk(c *codec.Codec) {
	codec.Number(c, &m.Epoch)
	WalkBylaws(&m.Bylaws, c)
	codec.List(c, &m.Nodes, MaxNodes, (*Node).walk)
}

// Next returns the same nodes and bylaws for the next epoch, as a copy that an order can change.
func (m *Committee) Next() *Committee {
	next := &Committee{Epoch: m.Epoch + 1, Bylaws: m.Bylaws, Nodes: slices.Clone(m.Nodes)}
	next.Stewards = slices.Clone(m.Stewards)
	for i := range next.Nodes {
		next.Nodes[i].SealSecret = nil // They keep what they have been given.
	}
	return next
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
		if !n.Key.canSign() {
			return Errorf(BadCharter, "the key of node %q is not one that only its owner can sign for", n.Name)
		}
		seen[n.Key] = true
	}
	return m.Bylaws.check()
}

func (h *Charter) walk(c *codec.Codec) {
	codec.Number(c, &h.Version)
	refuseUnless(c, h.Version <= Version, NewerVersion, "this Tallyline does not know the charter's version; upgrade it")
	refuseUnless(c, h.Version > 0, BadCharter, "the charter has no version")
	walkText(c, &h.Name, MaxNameBytes)
	codec.Number(c, &h.Founded)
	WalkBylaws(&h.Bylaws, c)
	codec.List(c, &h.Nodes, MaxNodes, (*Node).walk)
}

func (h *Charter) committee() *Committee { return &Committee{Bylaws: h.Bylaws, Nodes: h.Nodes} }

// ID returns the ledger's id.
func (h *Charter) ID() Hash { return HashOf(purpose("ledger").tagged(Hash{}, h.walk)) }

func (h *Charter) message() []byte { return purpose("charter").tagged(h.ID(), func(*codec.Codec) {}) }

// Sign adds a steward's signature.
func (h *Charter) Sign(key ed25519.PrivateKey) {
	h.Signatures = endorse(h.Signatures, key, h.message())
}

// CheckDraft is Check for a charter that too few stewards may have signed yet.
func (h *Charter) CheckDraft() error {
	if err := CheckShortName(h.Name); err != nil {
		return err
	}
	if err := decode(encode(h.walk), new(Charter).walk); err != nil {
		return err
	}
	if err := h.committee().Check(); err != nil {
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
