package protocol

import (
	"crypto/ed25519"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Notice is a node's signed word that it is keeping readers waiting, because of a rush or because it is busy.
// Those of f+1 nodes prove to any device that its wait is not one liar's doing, and no node has to look anything up for that device.
type Notice struct {
	Time    Time // the ledger's, as near as the node knows it
	Began   Time // when it began to keep readers waiting
	Stopped Time // when a device was last barred or reported lost
	Busy    bool // even a read that does not wait for the end of a rush must wait for its turn
	Full    bool // in this rush it has lately had no seat for a device, each of whose returns costs a handshake
	Laden   bool // its commands are slow, because there are many
	Endorsement
}

func (n *Notice) walkSigned(c *codec.Codec) {
	codec.Number(c, &n.Time)
	codec.Number(c, &n.Began)
	codec.Number(c, &n.Stopped)
	var set uint8
	flags := []*bool{&n.Busy, &n.Full, &n.Laden}
	for i, flag := range flags {
		if *flag {
			set |= 1 << i
		}
	}
	codec.Number(c, &set)
	if c.Require(set < 1<<len(flags), "a notice has an unknown flag"); c.Reading() {
		for i, flag := range flags {
			*flag = set>>i&1 == 1
		}
	}
}

// Plain returns the notice without what nodes and devices of version 2 cannot read.
func (n Notice) Plain() Notice {
	return Notice{Time: n.Time, Began: n.Began, Stopped: n.Stopped, Busy: n.Busy}
}

func (n *Notice) walk(c *codec.Codec) {
	n.walkSigned(c)
	n.Endorsement.walk(c)
}

func (n *Notice) message(ledger Hash) []byte { return purpose("notice").tagged(ledger, n.walkSigned) }

// Sign returns the notice with a node's signature.
func (n Notice) Sign(ledger Hash, key ed25519.PrivateKey) Notice {
	n.Endorsement = Endorsement{PublicKeyOf(key), sign(key, n.message(ledger))}
	return n
}

// Signed reports whether the notice's Key signed it.
func (n *Notice) Signed(ledger Hash) bool { return n.Key.signed(n.message(ledger), n.Signature) }

// Notices are those of several nodes.
type Notices []Notice

func (all *Notices) walk(c *codec.Codec) { codec.List(c, (*[]Notice)(all), MaxNodes, (*Notice).walk) }

// Encode returns the notices' bytes.
func (all Notices) Encode() []byte { return encode(all.walk) }

// DecodeNotices reads notices without verifying them.
func DecodeNotices(b []byte) (Notices, error) {
	all, err := decodeAs(b, (*Notices).walk)
	if err != nil {
		return nil, err
	}
	return *all, nil
}

// VerifyNotices checks that f+1 nodes of the newest committee have each signed a notice, and returns what an honest one among
// them must have said: a Time that is no later than that node's, a Began and a Stopped that are no earlier, and each flag only if all have it.
func (r *Roster) VerifyNotices(raw []byte) (agreed Notice, _ error) {
	all, err := DecodeNotices(raw)
	if err != nil {
		return Notice{}, err
	} else if need := r.Committee().F() + 1; len(all) != need {
		return Notice{}, Errorf(BadProof, "%d nodes have given notice, and it takes %d", len(all), need)
	}
	agreed = Notice{Time: all[0].Time, Busy: true, Full: true, Laden: true}
	for i, n := range all {
		repeated := slices.ContainsFunc(all[:i], func(other Notice) bool { return other.Key == n.Key })
		if repeated || r.Committee().Index(n.Key) < 0 || !r.memory.signed(n.Key, n.message(r.Ledger), n.Signature) {
			return Notice{}, Errorf(BadSignature, "the notices are not signed by different nodes of the committee")
		}
		agreed = Notice{
			Time: min(agreed.Time, n.Time), Began: max(agreed.Began, n.Began), Stopped: max(agreed.Stopped, n.Stopped),
			Busy: agreed.Busy && n.Busy, Full: agreed.Full && n.Full, Laden: agreed.Laden && n.Laden,
		}
	}
	return agreed, nil
}
