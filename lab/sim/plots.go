package sim

import (
	"context"
	"math/rand/v2"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/node/catchup"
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
