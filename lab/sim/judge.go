package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// The judge sees all that nodes send each other and all that clients accept.
type judge struct {
	*world
	roster    *protocol.Roster            // with every handover that has been seen
	certified map[uint64]protocol.Outcome // by height
	highest   uint64                      // of those
	answered  uint64                      // the highest that a client was shown

	honestVotes map[place]protocol.Outcome
	ends        map[uint32]protocol.Outcome // of the epochs that a recovery ended
	voters      map[protocol.Outcome]map[protocol.PublicKey]bool
	ballots     map[ballot]string   // the block that each was for
	ever        map[ballot][]string // the same, with those that have been excused
}

// A place identifies one outcome, on which all honest nodes must agree.
type place struct {
	epoch  uint32
	height uint64
}

// A ballot identifies one step of consensus, at which a node may sign only once.
type ballot struct {
	node   protocol.PublicKey
	chain  peer.Topic
	height int64
	round  int32
	step   string
}

const prevote, precommit = "PREVOTE", "PRECOMMIT"

func newJudge(w *world) *judge {
	return &judge{
		world: w, roster: w.founding, certified: map[uint64]protocol.Outcome{}, honestVotes: map[place]protocol.Outcome{},
		ends:   map[uint32]protocol.Outcome{},
		voters: map[protocol.Outcome]map[protocol.PublicKey]bool{}, ballots: map[ballot]string{}, ever: map[ballot][]string{},
	}
}

// confirmed hears what a client has verified.
func (j *judge) confirmed(f *protocol.Confirmation) {
	j.certify(f.Outcome)
	j.answered = max(j.answered, f.Outcome.Height)
	j.followHandovers()
}

// followHandovers learns of any handover that a node has assembled.
func (j *judge) followHandovers() {
	for _, m := range j.machines {
		if m.process != nil && m.process.service != nil {
			for _, raw := range m.process.service.Handovers(j.roster.Epoch()) {
				j.roster = must(j.roster.Follow(*must(protocol.DecodeConfirmation(raw))))
			}
		}
	}
}

func (j *judge) certify(o protocol.Outcome) {
	if earlier, ok := j.certified[o.Height]; ok && earlier != o {
		j.fail(fmt.Errorf("fork: two outcomes were certified at height %d, in epochs %d and %d", o.Height, earlier.Epoch, o.Epoch))
	}
	j.certified[o.Height], j.highest = o, max(j.highest, o.Height)
}

// sent sees a message as the node's own code wrote it, before any lie.
func (j *judge) sent(from *machine, topic peer.Topic, message []byte) {
	switch {
	case isOutcomeVote(topic):
		if certificate, err := protocol.DecodeCertificate(message); err == nil && len(certificate.Votes) == 1 && !from.liar {
			j.blockVote(from, certificate.Outcome)
		}
	case topic == recovery.TopicStance:
		if vote := recovery.VoteIn(message); vote != nil && !from.liar {
			j.recoveryVote(from, vote.Outcome)
		}
	case isGossip(topic):
		for _, envelope := range envelopesIn(message) {
			if envelope[0] == consensus.VoteChannel && !from.liar {
				j.engineVote(from, topic, unseal(envelope).GetVote().GetVote())
			}
		}
	}
}

func isOutcomeVote(topic peer.Topic) bool {
	return topic == confirm.TopicVote || topic == confirm.TopicReminder
}

func (j *judge) blockVote(from *machine, o protocol.Outcome) {
	at := place{o.Epoch, o.Height}
	if earlier, ok := j.honestVotes[at]; ok && earlier != o {
		j.fail(fmt.Errorf("fork: honest nodes signed two outcomes at height %d", o.Height))
	}
	j.honestVotes[at] = o
	j.outcomeVote(from, o)
}

// recoveryVote allows votes on rival handovers, and on one that takes a block's place, so long as only one can be certified.
func (j *judge) recoveryVote(from *machine, o protocol.Outcome) {
	if j.outcomeVote(from, o); j.certified[o.Height] != o {
		return
	}
	if end, ok := j.ends[o.Epoch]; ok && end != o {
		j.fail(fmt.Errorf("fork: epoch %d has two handovers, at heights %d and %d", o.Epoch, end.Height, o.Height))
	}
	j.ends[o.Epoch] = o
}

// outcomeVote takes an outcome as certified once the liars could make up its quorum.
func (j *judge) outcomeVote(from *machine, o protocol.Outcome) {
	if o.Epoch > j.roster.Epoch() {
		j.followHandovers()
	}
	committee := j.roster.CommitteeOf(o.Epoch)
	if j.voters[o] == nil {
		j.voters[o] = map[protocol.PublicKey]bool{}
		for _, m := range those(j.machines, func(m *machine) bool { return m.liar && committee.Index(m.card.Key) >= 0 }) {
			j.voters[o][m.card.Key] = true
		}
	}
	if j.voters[o][from.card.Key] = true; len(j.voters[o]) >= committee.Quorum() {
		j.certify(o)
	}
}

func (j *judge) engineVote(from *machine, chain peer.Topic, vote *cmtproto.Vote) {
	if !bytes.Equal(vote.ValidatorAddress, addressOf(from)) {
		return
	}
	at, block := ballot{from.card.Key, chain, vote.Height, vote.Round, strings.TrimPrefix(vote.Type.String(), "SIGNED_MSG_TYPE_")}, string(vote.BlockID.Hash)
	switch earlier, ok := j.ballots[at]; {
	case !ok:
		j.ballots[at], j.ever[at] = block, append(j.ever[at], block)
		j.checkLock(from, at, block)
		from.log.Debug(at.step, "height", at.height, "round", at.round, "block", fmt.Sprintf("%.3x", block))
	case earlier != block:
		j.fail(fmt.Errorf("equivocation: %s signed two of %s at height %d, round %d", from.name, at.step, at.height, at.round))
	}
}

// checkLock holds an honest node to the rule that keeps the engine from forking, since a fork itself
// needs far more luck: once it has precommitted a block, it prevotes no other at that height unless
// 2f+1 nodes have prevoted something else in a later round.
func (j *judge) checkLock(from *machine, at ballot, block string) {
	if at.step != prevote || block == "" {
		return
	}
	j.followHandovers()
	committee, polkas := j.roster.CommitteeOf(epochOf(at.chain)), map[string]bool{}
	for earlier := at; earlier.round > 0; {
		maps.Copy(polkas, j.polkas(committee, earlier))
		earlier.round--
		if lock := j.ballots[ballot{at.node, at.chain, at.height, earlier.round, precommit}]; lock != "" {
			if delete(polkas, lock); lock != block && len(polkas) == 0 {
				j.fail(fmt.Errorf("unlock: %s prevoted against its lock at height %d, round %d", from.name, at.height, at.round))
			}
			return
		}
	}
}

// polkas returns what 2f+1 nodes may have prevoted in a round. A liar may have prevoted anything.
func (j *judge) polkas(committee *protocol.Committee, at ballot) map[string]bool {
	votes, liars, polkas := map[string]int{}, 0, map[string]bool{}
	for _, node := range committee.Nodes {
		if at.node = node.Key; j.gang.includes(node.Key) {
			liars++
			continue
		}
		for _, block := range slices.Compact(slices.Sorted(slices.Values(j.ever[at]))) {
			votes[block]++
		}
	}
	for block, count := range votes {
		if count+liars >= committee.Quorum() {
			polkas[block] = true
		}
	}
	return polkas
}

// excuse forgets a machine's votes in the engine. An old disk that no peer notices may repeat a
// ballot, which is why it counts as one of the f faults.
func (j *judge) excuse(m *machine) {
	maps.DeleteFunc(j.ballots, func(at ballot, _ string) bool { return at.node == m.card.Key })
}

// audit cuts the power everywhere, and holds the honest nodes' archives against all that was certified.
func (w *world) audit() {
	var spends uint64
	for _, m := range w.members {
		spends += m.spends
	}
	for _, m := range w.honestMembers() {
		if counted := m.health().Spends; counted != spends {
			w.fail(fmt.Errorf("miscount: %s has confirmed %d spends of %d", m.name, counted, spends))
		}
	}
	if len(w.judge.ballots) == 0 || len(w.judge.voters) == 0 {
		w.fail(errors.New("blind: the judge recognised no votes"))
	}
	// A block that has only just been confirmed is the likeliest to be missing from the disks.
	w.within("confirm an order", w.orderSomething)
	honest := w.honestMembers()
	for _, m := range honest {
		w.faults.Go(func() { m.powerOff(w.random, powerCut) })
	}
	w.faults.Wait()
	whole := 0
	for _, m := range honest {
		if m.auditArchive() >= w.judge.answered {
			whole++
		}
	}
	if f := w.judge.roster.Committee().F(); whole <= f {
		w.fail(fmt.Errorf("loss: only %d honest disks hold all that was confirmed", whole))
	}
}

// auditArchive returns the height of the archive.
func (m *machine) auditArchive() uint64 {
	s, err := store.Open(m.home.StoreDir(), store.Options{Log: m.log})
	if err != nil {
		m.fail(fmt.Errorf("loss: an archive does not open: %s: %w", m.name, err))
		return 0
	}
	defer s.Close()
	ledger := m.founding.Ledger
	previous := ledger
	for block, err := range s.Blocks(1) {
		if err != nil {
			m.fail(fmt.Errorf("loss: an archive cannot be read: %s: %w", m.name, err))
			break
		}
		outcome := block.Outcome(ledger, previous)
		if certified, ok := m.judge.certified[block.Height]; ok && certified != outcome {
			m.fail(fmt.Errorf("reversal: the archive of %s has another block than was certified at height %d", m.name, block.Height))
		}
		previous = outcome.Hash(ledger)
		for _, raw := range block.Commands {
			if c := must(protocol.DecodeCommand(ledger, raw)); c.Relay != nil {
				m.done["relays archived"]++
			} else if c.Sync != nil && c.Sync.IsCut() {
				m.done["cut syncs archived"]++
			}
		}
	}
	return s.Height()
}
