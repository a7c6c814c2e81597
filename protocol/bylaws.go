package protocol

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// NewestRules is the newest version of the rules that this build supports. It supports all the earlier
// ones too, since old blocks replay under their own. CONTRIBUTING.md says how to add a version.
const NewestRules = 5

// Bylaws are all that governs one epoch, apart from who its nodes are. The charter has the first.
// Only a handover changes them, so whoever can verify a confirmation also knows the bylaws that it was made under.
type Bylaws struct {
	// Rules is the version of all that the nodes must do alike: which commands are valid, what
	// the ledger makes of them, the parameters of consensus, and the messages between peers.
	Rules int `json:"rules"`

	// A grant keeps the periods of the epoch in which it was won.
	GrantLifetime Period `json:"grant_lifetime_ms"`
	ClaimWindow   Period `json:"claim_window_ms"` // from expiry until a hold may be advanced
	// AdvancePercent caps an account's advances, as a share of its credit limit.
	AdvancePercent int `json:"advance_percent"`

	Stewards  []Steward `json:"stewards"`
	Threshold int       `json:"threshold"` // how many stewards must sign

	SealKey PublicKey `json:"seal_key"` // the box key to which receipts' tails are sealed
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

// WalkBylaws writes or reads bylaws.
func WalkBylaws(b *Bylaws, c *codec.Codec) {
	codec.Number(c, &b.Rules)
	codec.Number(c, &b.GrantLifetime)
	codec.Number(c, &b.ClaimWindow)
	codec.Number(c, &b.AdvancePercent)
	codec.List(c, &b.Stewards, MaxStewards, func(s *Steward, c *codec.Codec) {
		walkText(c, &s.Name, MaxNameBytes)
		c.Fixed(s.Key[:])
	})
	codec.Number(c, &b.Threshold)
	c.Fixed(b.SealKey[:])
}

// check refuses bylaws that could not work. It accepts rules that this build lacks: an old
// node must reach the same outcome for the block that orders them, and an old device must follow.
func (b *Bylaws) check() error {
	keys, names := map[PublicKey]bool{}, map[string]bool{}
	for _, s := range b.Stewards {
		keys[s.Key], names[s.Name] = true, true
	}
	switch {
	case b.Rules < 1:
		return Errorf(BadCharter, "the versions of the rules are numbered from 1")
	case b.GrantLifetime <= 0 || b.ClaimWindow < 0 || max(b.GrantLifetime, b.ClaimWindow) > maxPeriod:
		return Errorf(BadCharter, "the grant lifetime and the claim window must be from a millisecond to a century")
	case b.AdvancePercent < 0 || b.AdvancePercent > 100:
		return Errorf(BadCharter, "advances are capped at 0 to 100 percent of a credit limit")
	case b.Threshold < 1 || b.Threshold > len(b.Stewards):
		return Errorf(BadCharter, "the threshold must be from 1 to the number of stewards, which is %d", len(b.Stewards))
	case min(len(keys), len(names)) < len(b.Stewards) || keys[PublicKey{}]:
		return Errorf(BadCharter, "each steward needs a name and a key that no other has")
	case b.SealKey == PublicKey{}:
		return Errorf(BadCharter, "there is no key to seal receipts to")
	}
	return nil
}

// Supported says why this build cannot run under the bylaws, or returns nil.
func (b *Bylaws) Supported() error {
	if b.Rules > NewestRules {
		return Errorf(NewerVersion, "the stewards have moved the ledger to version %d of the rules, and this build supports up to version %d; "+
			"upgrade it, and it will go on from where it stopped", b.Rules, NewestRules)
	}
	return nil
}

// IsSteward reports whether key is a steward's.
func (b *Bylaws) IsSteward(key PublicKey) bool {
	return slices.ContainsFunc(b.Stewards, func(s Steward) bool { return s.Key == key })
}

// LosesStewardTo reports whether some steward's key is none under next.
func (b *Bylaws) LosesStewardTo(next *Bylaws) bool {
	return slices.ContainsFunc(b.Stewards, func(s Steward) bool { return !next.IsSteward(s.Key) })
}

// StewardsAmong counts the stewards in a verified list of signatures.
func (b *Bylaws) StewardsAmong(list []Endorsement) (n int) {
	for _, e := range list {
		if b.IsSteward(e.Key) {
			n++
		}
	}
	return n
}

// Newcomers returns those whom an action would make stewards. Each must countersign its
// order, so that a mistyped or mislaid key can never leave the cooperative unable to give another.
func (b *Bylaws) Newcomers(a *Action) (newcomers []Steward) {
	if a.Committee != nil {
		newcomers = slices.DeleteFunc(slices.Clone(a.Committee.Stewards), func(s Steward) bool { return b.IsSteward(s.Key) })
	}
	return newcomers
}

// Authorize reports whether a verified order is the stewards': enough of them have signed it, and so has every newcomer.
func (b *Bylaws) Authorize(o *Order) bool {
	return b.StewardsAmong(o.Signatures) >= b.Threshold &&
		!slices.ContainsFunc(b.Newcomers(&o.Action), func(s Steward) bool { return !o.SignedBy(s.Key) })
}

// AllowNext says why next may not follow these bylaws, or returns nil. The ledger may hold what only the present rules know.
func (b *Bylaws) AllowNext(next *Bylaws) error {
	if next.Rules < b.Rules {
		return Errorf(BadCommittee, "the rules are at version %d, and never go back", b.Rules)
	}
	return nil
}

// changesFrom words all that a handover changes, for a steward to read before signing. Given an empty committee, it states everything.
func (m *Committee) changesFrom(before *Committee) Sentence {
	return Sentence{cmp.Or(strings.Join(m.changes(before), "; "), "hand over to the same nodes"), " (change number ", m.Epoch, ")"}
}

func (m *Committee) changes(before *Committee) (changes []string) {
	say := func(changed bool, format string, args ...any) {
		if changed {
			changes = append(changes, fmt.Sprintf(format, args...))
		}
	}
	say(!reflect.DeepEqual(m.Next().Nodes, before.Next().Nodes), "hand over to a new committee of %d nodes", len(m.Nodes))
	for _, old := range before.Nodes {
		say(m.Index(old.Key) < 0, "remove the node %q", old.Name)
	}
	for _, n := range m.Nodes {
		i := before.Index(n.Key)
		if say(i < 0, "add the node %q", n.Name); i < 0 {
			continue
		}
		old := before.Nodes[i]
		say(n.Name != old.Name, "rename the node %q to %q", old.Name, n.Name)
		say(n.API != old.API, "have devices call node %q at %q", n.Name, n.API)
		say(n.Peer != old.Peer, "have nodes call node %q at %q", n.Name, n.Peer)
		say(n.Web != old.Web, "have browsers call node %q at %q", n.Name, n.Web)
		say(n.BoxKey != old.BoxKey, "change the box key of node %q", n.Name)
	}
	for _, s := range before.Stewards {
		say(!slices.Contains(m.Stewards, s), "remove the steward %q, whose key is %s", s.Name, s.Key)
	}
	say(before.LosesStewardTo(&m.Bylaws), "void every invitation that is still open")
	for _, s := range m.Stewards {
		say(!slices.Contains(before.Stewards, s), "make %q a steward, with the key %s", s.Name, s.Key)
	}
	say(m.Threshold != before.Threshold || len(m.Stewards) != len(before.Stewards), "let any %d of the %d stewards give orders", m.Threshold, len(m.Stewards))
	say(m.Threshold < before.Threshold, "let that many signatures carry out earlier orders too, so first withdraw any that were declined")
	say(m.GrantLifetime != before.GrantLifetime, "let a device pay for %s after each top-up", m.GrantLifetime)
	say(m.ClaimWindow != before.ClaimWindow, "let a new hold be advanced after %s", m.ClaimWindow)
	say(m.AdvancePercent != before.AdvancePercent, "cap advances at %d%% of a credit limit", m.AdvancePercent)
	say(m.SealKey != before.SealKey, "have receipts opened by the secret whose public key is %s", m.SealKey)
	say(m.Rules != before.Rules, "move the ledger to version %d of the rules, for good", m.Rules)
	return changes
}

// SameStewards reports whether the same keys, and as many of them, give orders under both bylaws.
func (b *Bylaws) SameStewards(other *Bylaws) bool {
	return b.Threshold == other.Threshold && slices.EqualFunc(b.Stewards, other.Stewards, func(s, t Steward) bool { return s.Key == t.Key })
}
