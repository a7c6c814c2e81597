package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// A plot scripts a combination of faults that random draws took hundreds of seeds to produce. The seed's other faults go on meanwhile.

// losesVote reports whether the network drops a vote on an outcome, as a link of that topic alone may.
func (m *machine) losesVote(to peer.ID) bool {
	victim := m.ambushed
	if victim == nil || m.dry {
		return m.dry
	}
	return peer.ID(victim.card.Key) == to || m == victim && !m.gang.includes(protocol.PublicKey(to))
}

// drought has large blocks decided while no certificate can be made. That leaves a stretch
// of every archive with none, which the node that is wiped at the end must cross.
func (w *world) drought(r *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.ctx, between(r, 4*time.Second, 10*time.Second))
	defer cancel()
	w.log.Info("DROUGHT")
	w.done["droughts"]++
	w.dry = true
	w.importMembers(ctx, r)
	w.dry = false
}

// ambush lets only the liars put a handover's certificate together. They then show it, without the
// handover, to a node that has restarted, and whose vote the other honest nodes still need.
func (w *world) ambush(r *rand.Rand) {
	w.occupy(r, func(m *machine) bool { return honest(m) && m.seated() && w.ambushed == nil }, func(m *machine) {
		g, epoch := w.gang, w.judge.roster.Epoch()
		m.log.Info("AMBUSH")
		w.done["ambushes"]++
		g.lying, g.subtle, w.ambushed = true, true, m
		g.tactics = map[peer.Topic]*tactic{outcomeVotes: {lie: withhold}, catchup.TopicNews: {lie: bare}}
		// Other faults often hold the handover up for many seconds.
		_ = until(w.ctx, func() bool { w.judge.followHandovers(); return w.judge.roster.Epoch() > epoch || g.faultsOver })
		m.powerOff(r, oneOf(r, killed, powerCut))
		w.ambushed = nil
		m.start()
	})
}

func (w *world) splitsSigners() bool { return w.seed/4%3 == 2 }

// splitSigners has f+1 honest nodes sign one order's handover, which the liars endorse and could then complete.
// The other honest nodes have meanwhile endorsed an order of a higher rank.
func (w *world) splitSigners(ctx context.Context, r *rand.Rand, lower, higher *protocol.Order) {
	epoch, others := lower.Action.Committee.Epoch-1, shuffled(r, w.honestMembers())
	w.log.Info("SPLIT THE SIGNERS")
	w.outsiders, w.hidden, w.gang.helping = others[:len(w.seatedLiars())], &epoch, true
	give := func(m *machine, order *protocol.Order) {
		_, _ = transport{w}.Submit(ctx, m.card, protocol.Command{Order: order}.Encode(w.founding.Ledger), epoch) // A frozen node always answers with an error.
	}
	for _, m := range w.outsiders {
		give(m, higher)
	}
	give(others[len(others)-1], lower)
	if until(ctx, func() bool { _, ended := w.judge.ends[epoch]; return ended }) == nil {
		w.done["split signers"]++
	}
	w.outsiders, w.gang.helping = nil, false
}

// losesStance reports whether that plot drops a frozen node's message.
func (m *machine) losesStance(to peer.ID, topic peer.Topic, message []byte) bool {
	if topic != recovery.TopicStance || m.hidden == nil {
		return false
	}
	vote := recovery.VoteIn(message)
	return slices.Contains(m.outsiders, m) || vote != nil && vote.Outcome.Epoch == *m.hidden && (m.liar || m.gang.includes(protocol.PublicKey(to)))
}

// strand shows a decision only to the nodes apart, and takes the rest on to later rounds.
func (s *siege) strand() {
	v := s.view
	s.log.Info("STRAND")
	s.done["strandings"]++
	s.purpose, s.goal = 1, 1
	for played := 0; played < mostRounds && s.underSiege() && s.isLying(); played++ {
		if round := v.front(); v.lockedBlocks() == 0 {
			s.decideApart(round)
		} else if s.proposerAmong(s.rest, round) != nil {
			s.play(round)
		} else {
			break
		}
	}
	for _, m := range those(s.apart, func(m *machine) bool { return m.process != nil && !s.faultsOver }) {
		m.process.stack.reset()
	}
}

func (s *siege) decideApart(round int32) {
	block := s.open(round)
	s.vote(s.liars, cmtproto.PrevoteType, round, block, s.rest)
	s.await(func() bool { return s.allVoted(cmtproto.PrecommitType, round) })
	s.vote(s.liars, cmtproto.PrecommitType, round, block, s.apart)
	for _, m := range s.apart {
		s.say(m, sealVotes(votesIn(s.view.votes, cmtproto.PrecommitType, round))...)
	}
	s.await(func() bool { return s.view.front() > round })
}

// starveANode gives forging liars one more siege, with the network's help. It needs every honest node
// at work for a lap of rounds, so it comes once the committee has got over the other faults.
func (w *world) starveANode() {
	g := w.gang
	if !g.forges || len(w.seatedLiars()) == 0 {
		return
	}
	ctx, stop := context.WithTimeout(w.ctx, patience)
	g.starves = true
	go until(ctx, func() bool { return w.orderSomething(ctx) != nil }) // so that the liars' turn comes
	_ = until(ctx, func() bool { return !g.starves })
	stop()
	g.starves = false
	w.network.setApart(nil)
	w.within("confirm an order after a node was starved", w.orderSomething)
}

// starve locks the node apart on a block with a bundle that it lacks. As few nodes hold that as can make a quorum, and only
// the liars announce it. They spoil each round until one of theirs succeeds, which takes a lap if they are being skipped.
func (s *siege) starve() {
	v := s.view
	s.log.Info("STARVE")
	s.done["starvings"]++
	s.patience = 5 * time.Second // Timeouts have grown by the second lap.
	for played := 0; played < mostRounds && s.underSiege() && s.starves && v.lockedBlocks() == 0; played++ {
		round := v.front()
		if by := s.proposerAmong(s.liars, round); by != nil {
			s.lockApart(by, round)
		} else {
			s.vote(s.liars, cmtproto.PrevoteType, round, cmtproto.BlockID{}, s.rest)
		}
		s.await(func() bool { return s.allVoted(cmtproto.PrecommitType, round) })
		s.vote(s.liars, cmtproto.PrecommitType, round, cmtproto.BlockID{}, s.rest)
		s.await(func() bool { return v.front() > round })
	}
	s.starves = false
}

// lockApart proposes a bait to the rest. If its holders vote for it, only the node apart is shown the quorum.
func (s *siege) lockApart(by *machine, round int32) {
	v, victim := s.view, s.apart[0]
	behind := func(m *machine) bool { return v.rounds[m] < round } // and would drop the proposal
	if s.await(func() bool { return len(v.blocks) > 0 && !slices.ContainsFunc(s.rest, behind) }); len(v.blocks) == 0 {
		return
	}
	bait := s.layBait(s.random, s.chain, by, s.rest[:s.justEnough()], true, false)
	p := s.signProposal(by, refill(v.blocks[0], func(types.Txs) types.Txs { return types.Txs{bait} }), round, -1)
	for _, m := range s.rest {
		s.say(m, p.envelopes()...)
	}
	s.await(func() bool { return s.allVoted(cmtproto.PrevoteType, round) })
	s.vote(s.liars, cmtproto.PrevoteType, round, p.signed.BlockID, s.apart)
	// The votes come before the proposal, since they bring the victim to this round.
	s.say(victim, append(sealVotes(votesIn(v.votes, cmtproto.PrevoteType, round)), p.envelopes()...)...)
	s.await(func() bool { return v.hasVoted(victim, cmtproto.PrecommitType, round) })
}

// spinFor is an outage whose rounds a node could not wait out again within patience.
const spinFor = 2 * patience

// spinRounds gives a full gang of forging liars a last siege, in which a node whose vote is needed is off for long.
func (w *world) spinRounds() {
	g := w.gang
	if !g.forges || len(w.seatedLiars()) == 0 || len(w.seatedLiars()) < w.judge.roster.Committee().F() {
		return
	}
	ctx, stop := context.WithTimeout(w.ctx, spinFor+3*patience)
	defer stop()
	g.spins = true
	go until(ctx, func() bool { _ = w.orderSomething(ctx); return !g.spins }) // so that a siege begins
	_ = until(ctx, func() bool { return !g.spins })
	g.spins = false
	w.within("confirm an order after the rounds were spun", w.orderSomething)
}

// spin has the liars vote for nothing, which takes the other nodes from round to round while one is off.
func (s *siege) spin() {
	v, away := s.view, s.ranking[0]
	s.log.Info("SPIN", "without", away.name)
	s.done["spins"]++
	away.powerOff(s.random, killed)
	for began := time.Now(); s.underSiege() && s.spins && time.Since(began) < spinFor; {
		round := v.front()
		s.vote(s.liars, cmtproto.PrevoteType, round, cmtproto.BlockID{}, s.rest)
		s.vote(s.liars, cmtproto.PrecommitType, round, cmtproto.BlockID{}, s.rest)
		s.await(func() bool { return v.front() > round })
	}
	away.start()
	s.within("bring a node that was away to its round", func(ctx context.Context) error {
		return until(ctx, func() bool { return !s.underSiege() || v.rounds[away] >= v.front() })
	})
	s.spins = false
}
