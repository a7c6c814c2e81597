package confirm

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

// A committee is the keys of seven nodes, and node 0's tally.
type committee struct {
	*testing.T
	roster *protocol.Roster
	keys   []ed25519.PrivateKey
	tally  *tally
	lies   int
}

func newCommittee(t *testing.T) *committee {
	folders, err := local.Create(local.Spec{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(folders.Close)
	c := &committee{T: t, roster: folders.Roster}
	for _, node := range folders.Nodes {
		c.keys = append(c.keys, node.Key)
	}
	c.tally = newTally(c.roster, c.keys[0], 0, func(int) { c.lies++ })
	return c
}

func (c *committee) signed(outcome protocol.Outcome, nodes ...int) *protocol.Certificate {
	message := &protocol.Certificate{Outcome: outcome}
	for _, node := range nodes {
		message.Votes = append(message.Votes, protocol.Vote{Node: node, Signature: outcome.Sign(c.roster.Ledger, c.keys[node])})
	}
	return message
}

func (c *committee) cast(outcome protocol.Outcome) *protocol.Certificate {
	c.Helper()
	_, certificate, err := c.tally.cast(outcome)
	if err != nil {
		c.Fatal(err)
	}
	return certificate
}

func (c *committee) hear(outcome protocol.Outcome, nodes ...int) (certificate *protocol.Certificate, err error) {
	for _, node := range nodes {
		if certificate, err = c.tally.receive(node, c.signed(outcome, node)); certificate != nil || err != nil {
			break
		}
	}
	return certificate, err
}

var (
	right = protocol.Outcome{Height: 1, Results: protocol.Hash{1}}
	wrong = protocol.Outcome{Height: 1, Results: protocol.Hash{2}}
)

func TestItTakesFiveDifferentHonestVotesToCertify(t *testing.T) {
	c := newCommittee(t)
	c.cast(right)
	c.hear(wrong, 1)
	c.tally.receive(2, c.signed(right, 6)) // node 2 passes off another's signature
	if early, _ := c.hear(right, 1, 2, 3, 3, 3, 4, 5); early != nil {
		t.Fatal("certified with four good votes")
	}
	certificate, err := c.hear(right, 6)
	if err != nil || certificate == nil || c.roster.VerifyCertificate(certificate) != nil {
		t.Fatalf("after five good votes: %v, %v", certificate, err)
	}
	if c.lies != 2 {
		t.Errorf("counted %d lies, want 2", c.lies)
	}
}

func TestVotesThatComeBeforeTheBlockAreKept(t *testing.T) {
	c := newCommittee(t)
	if early, _ := c.hear(right, 1, 2, 3, 4, 5); early != nil {
		t.Fatal("certified a height that this node has not applied")
	}
	if c.cast(right) == nil {
		t.Fatal("no certificate")
	}
}

func TestANodeStopsWhenFiveOthersSignAnotherOutcome(t *testing.T) {
	c := newCommittee(t)
	c.cast(wrong)
	if _, err := c.hear(right, 1, 2, 3, 4); err != nil {
		t.Fatalf("four votes stopped it: %v", err)
	}
	_, err := c.hear(right, 5)
	if _, diverged := errors.AsType[*DivergedError](err); !diverged {
		t.Fatalf("five votes gave %v", err)
	}
}

func TestAFalseCertificateNeitherCertifiesNorStopsANode(t *testing.T) {
	c := newCommittee(t)
	c.cast(right)
	for _, outcome := range []protocol.Outcome{right, wrong} {
		for _, lie := range []*protocol.Certificate{c.signed(outcome), c.signed(outcome, 1, 2), c.signed(outcome, 1, 1, 1, 2, 2)} {
			if certificate, err := c.tally.receive(1, lie); certificate != nil || err != nil {
				t.Fatalf("%d votes gave %v, %v", len(lie.Votes), certificate, err)
			}
		}
	}
	if certificate, _ := c.tally.receive(1, c.signed(right, 1, 2, 3, 4, 5)); certificate == nil {
		t.Fatal("a true certificate was not taken")
	}
}

func TestANodeSignsOneOutcomeAHeight(t *testing.T) {
	c := newCommittee(t)
	c.cast(right)
	if vote, _, err := c.tally.cast(wrong); vote != nil || err == nil {
		t.Fatal("it signed a second outcome")
	}
}

func TestOnlyVotesWithoutACertificateAreOfferedAgain(t *testing.T) {
	c := newCommittee(t)
	c.cast(right)
	c.cast(protocol.Outcome{Height: 2})
	c.hear(right, 1, 2, 3, 4)
	if again := c.tally.unanswered(2, 10); len(again) != 1 || again[0].Outcome.Height != 2 {
		t.Fatalf("offers %v", again)
	}
}

func TestRemindersThinOutWhileCertificatesStall(t *testing.T) {
	c := newCommittee(t)
	for height := range uint64(64) {
		c.cast(protocol.Outcome{Height: height + 1})
	}
	for range 100 {
		c.tally.unanswered(64, maxReminders)
	}
	sent, heights := 0, map[uint64]bool{}
	for range 32 {
		for _, vote := range c.tally.unanswered(64, maxReminders) {
			sent, heights[vote.Outcome.Height] = sent+1, true
		}
	}
	if sent > 32*5 || len(heights) != 64 {
		t.Fatalf("32 turns sent %d reminders, for %d heights of 64", sent, len(heights))
	}
}

func TestALiarCannotMakeANodeHoldVotesWithoutEnd(t *testing.T) {
	c := newCommittee(t)
	for height := range uint64(4 * maxDistance) {
		c.cast(protocol.Outcome{Height: height + 1})
		for _, claimed := range []uint64{0, height / 2, 3 * height} {
			c.tally.receive(1, &protocol.Certificate{Outcome: protocol.Outcome{Height: claimed}, Votes: make([]protocol.Vote, 1)})
		}
	}
	if held := len(c.tally.rounds); held > 2*maxDistance+1 {
		t.Fatalf("it holds %d rounds", held)
	}
}
