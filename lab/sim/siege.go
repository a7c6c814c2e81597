package sim

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const mostRounds = 8

// A siege is one height at which the liars write all their votes and proposals by hand. As in ByzzFuzz ("Randomized
// Testing of Byzantine Fault Tolerant Algorithms", Winter and others, 2023), faults are drawn for a few rounds, and each
// lie is a small step from the truth. After those rounds the liars say nothing, and the honest nodes must decide it alone.
type siege struct {
	*gang
	*watch
	random *rand.Rand
	liars  []*machine
	// ranking orders the honest nodes. Most groups are cut from one end of it, so that lies pile up on the same nodes.
	ranking []*machine
	// The nodes apart are cut off from the other honest nodes, and hear only what the liars replay to them.
	apart, rest []*machine
	purpose     float64          // the chance that a move works towards the goal, and is not drawn blindly
	goal        int              // how many different blocks the liars want honest nodes to be locked on
	patience    time.Duration    // for each step of a round
	told        []*cmtproto.Vote // the liars' votes, as the last of the ranking heard them
}

// besiege lays one siege after another to a chain, often at a liar's turn to propose.
func (g *gang) besiege(w *watch, r *rand.Rand) {
	liars := those(g.machines, func(m *machine) bool { return m.liar && w.seats(m) })
	for len(liars) > 0 && until(g.ctx, g.isLying) == nil {
		height := max(w.begun+1, w.reached, w.first) + oneOf[int64](r, 0, 0, 1, 3)
		starve := g.starves
		for ownTurn := oneIn(r, 2) || starve; ownTurn && !g.includes(w.proposer(height, 0)); {
			height++
		}
		w.beginSiege(height)
		s := &siege{gang: g, watch: w, random: r, liars: liars, purpose: oneOf(r, 0, 0.7, 1), goal: 1 + r.IntN(2), patience: time.Second}
		for w.begun < height {
			<-w.changed.next()
		}
		s.run(starve)
		for w.underSiege() {
			<-w.changed.next()
		}
	}
}

func (s *siege) run(starve bool) {
	r := s.random
	s.ranking = shuffled(r, those(s.machines, func(m *machine) bool { return !m.liar && s.seats(m) }))
	cut := oneOf(r, 0, 1, 1, len(s.liars))
	if starve {
		cut = 1
	} else if s.faultsOver {
		cut = 0
	}
	s.apart, s.rest = s.ranking[:cut], s.ranking[cut:]
	s.log.Info("SIEGE", "height", s.view.height, "apart", namesOf(s.apart))
	s.done["sieges"]++
	s.network.setApart(s.apart)
	if starve {
		s.starve()
	} else if s.spins {
		s.spin()
	} else if len(s.apart) > 0 && oneIn(s.plots, 6) {
		s.strand()
	} else {
		s.playRounds()
	}
	if s.underSiege() {
		s.done[fmt.Sprintf("sieges that left %d blocks locked", s.view.lockedBlocks())]++
	}
	s.log.Info("SIEGE OVER", "height", s.view.height)
	s.network.setApart(nil)
}

func (s *siege) playRounds() {
	r := s.random
	for played, over := 0, false; !over && played < mostRounds && s.underSiege() && s.isLying(); played++ {
		reached := s.view.lockedBlocks() >= s.goal
		s.play(s.view.front())
		if over = oneIn(r, 3); s.aims() {
			over = reached || s.view.lockedBlocks() >= s.goal && oneIn(r, 2)
		}
	}
	if !oneIn(r, 4) {
		s.replayAll()
	}
}

func (s *siege) aims() bool { return s.random.Float64() < s.purpose }

// play takes the honest nodes through one round, and shows only some of them a quorum.
func (s *siege) play(round int32) {
	r, v := s.random, s.view
	block, voters := s.open(round), s.liars[:oneOf(r, len(s.liars), len(s.liars), len(s.liars), 1)]
	if len(block.Hash) == 0 && s.aims() {
		block = s.madeUpBlock() // A quorum for no block would undo the locks.
	}
	shown := s.audience()
	s.vote(voters, cmtproto.PrevoteType, round, block, shown)
	s.await(func() bool { return s.allVoted(cmtproto.PrevoteType, round) })
	for _, m := range those(s.apart, func(m *machine) bool { return slices.Contains(shown, m) }) {
		s.say(m, append(v.proposals[round].envelopes(), sealVotes(votesIn(v.votes, cmtproto.PrevoteType, round))...)...)
	}
	if !s.aims() && oneIn(r, 2) {
		s.confuse(round)
	}
	s.await(func() bool { return s.allVoted(cmtproto.PrecommitType, round) })
	if shown = nil; !s.aims() && oneIn(r, 3) {
		shown = s.someNodes()
	}
	s.vote(voters, cmtproto.PrecommitType, round, block, shown)
	if !s.aims() && oneIn(r, 3) {
		s.replayAll()
	}
	s.await(func() bool { return v.front() > round })
}

// open makes a round's proposal or waits for it, and returns the block that leads.
func (s *siege) open(round int32) cmtproto.BlockID {
	v := s.view
	if by := s.proposerAmong(s.liars, round); by != nil {
		s.propose(by, round)
	} else if s.await(func() bool { return len(v.favourite(round).Hash) > 0 || s.allVoted(cmtproto.PrevoteType, round) }); oneIn(s.random, 2) {
		s.await(func() bool { return s.allVoted(cmtproto.PrevoteType, round) })
	}
	return v.favourite(round)
}

func (s *siege) proposerAmong(machines []*machine, round int32) *machine {
	if i := slices.IndexFunc(machines, func(m *machine) bool { return m.card.Key == s.proposer(s.view.height, round) }); i >= 0 {
		return machines[i]
	}
	return nil
}

// await gives up after a while, since the nodes that it waits for may be off.
func (s *siege) await(done func() bool) {
	giveUp := time.After(s.patience + 2*s.network.slowness)
	for s.underSiege() && !done() {
		select {
		case <-s.changed.next():
		case <-giveUp:
			return
		}
	}
}

func (s *siege) allVoted(kind cmtproto.SignedMsgType, round int32) bool {
	return !slices.ContainsFunc(s.rest, func(m *machine) bool { return m.process != nil && !s.view.hasVoted(m, kind, round) })
}

func (s *siege) someNodes() []*machine {
	r := s.random
	cut := oneOf(r, 0, 1, len(s.liars), r.IntN(len(s.ranking)))
	return oneOf(r, s.ranking[:cut], s.ranking[:cut], s.ranking[cut:], s.ranking[cut:], shuffled(r, s.ranking)[cut:])
}

// audience chooses who is shown a quorum of prevotes. On the way to their goal the liars lock one node, and
// then the others on another block. Once there, they let no quorum form.
func (s *siege) audience() []*machine {
	locks := s.view.locks
	switch blocks := s.view.lockedBlocks(); {
	case !s.aims():
		return s.someNodes()
	case blocks == 0:
		return s.ranking[:1]
	case blocks < s.goal:
		return those(s.ranking, func(m *machine) bool { return locks[m] == "" })
	}
	return nil
}

// vote signs for a block towards those shown. The rest get a vote for no block, or for one that does not exist.
func (s *siege) vote(voters []*machine, kind cmtproto.SignedMsgType, round int32, block cmtproto.BlockID, shown []*machine) {
	decoy := oneOf(s.random, cmtproto.BlockID{}, s.madeUpBlock())
	s.log.Info("FORGE", "vote", kind, "round", round, "liars", len(voters), "block", fmt.Sprintf("%.3x", block.Hash),
		"to", namesOf(shown), "else", fmt.Sprintf("%.3x", decoy.Hash))
	truth, lie := s.sign(voters, kind, round, block), s.sign(voters, kind, round, decoy)
	var votes []*cmtproto.Vote
	for _, m := range s.ranking {
		if votes = lie; slices.Contains(shown, m) {
			votes = truth
		} else if slices.Contains(s.apart, m) {
			continue
		}
		s.say(m, sealVotes(votes)...)
	}
	s.told = append(s.told, votes...)
}

func (s *siege) sign(voters []*machine, kind cmtproto.SignedMsgType, round int32, block cmtproto.BlockID) (votes []*cmtproto.Vote) {
	at := time.Now().Add(oneOf(s.random, 0, 0, 0, -100*time.Hour, 100*time.Hour)).UTC()
	for _, m := range voters {
		votes = append(votes, s.signVote(m, cmtproto.Vote{Type: kind, Height: s.view.height, Round: round, BlockID: block, Timestamp: at}))
	}
	s.done["forged votes"] += len(votes)
	return votes
}

func (s *siege) madeUpBlock() cmtproto.BlockID {
	hash := sha256.Sum256(fmt.Append(nil, s.random.Uint64()))
	return cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}}
}

// confuse votes again, in a round nearby or far ahead. It first claims a quorum, without which a second vote is not counted.
func (s *siege) confuse(round int32) {
	r := s.random
	round, kind := oneOf(r, round, round, r.Int32N(round+1), round+1, round+1000), oneOf(r, cmtproto.PrevoteType, cmtproto.PrecommitType)
	block, nodes := oneOf(r, s.view.favourite(round), s.view.favourite(0), cmtproto.BlockID{}, s.madeUpBlock()), s.someNodes()
	s.log.Info("FORGE AGAIN", "vote", kind, "round", round, "block", fmt.Sprintf("%.3x", block.Hash), "to", namesOf(nodes))
	claim := seal(consensus.StateChannel, &cmtcons.VoteSetMaj23{Height: s.view.height, Round: round, Type: kind, BlockID: block})
	for _, m := range nodes {
		s.say(m, append([][]byte{claim}, sealVotes(s.sign(s.liars, kind, round, block))...)...)
	}
}

// replayAll gives each node that is apart the votes that it has missed, in one message.
func (s *siege) replayAll() {
	r, all := s.random, slices.Concat(s.view.votes, s.told)
	for _, m := range s.apart {
		kinds := []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType}
		kinds = oneOf(r, kinds, kinds[:1], kinds[1:])
		var votes []*cmtproto.Vote
		for round := s.view.rounds[m]; round <= s.view.front(); round++ {
			for _, kind := range kinds {
				votes = append(votes, votesIn(all, kind, round)...)
			}
		}
		if oneIn(r, 5) {
			votes = shuffled(r, votes)
		}
		s.log.Info("REPLAY", "to", m.name, "votes", len(votes), "kinds", kinds)
		s.done["replayed votes"] += len(votes)
		s.say(m, sealVotes(votes)...)
		pause(s.ctx, 2*m.host.delay+10*time.Millisecond) // so that they come before the honest nodes' own
	}
}

// propose gives some nodes one block and the others a rival, or the same. Each is a block of this height with a small change.
func (s *siege) propose(by *machine, round int32) {
	r, v := s.random, s.view
	if s.await(func() bool { return len(v.blocks) > 0 }); len(v.blocks) == 0 {
		return
	}
	forge := func() *proposal {
		block := refill(pick(r, v.blocks), func(digests types.Txs) types.Txs { return s.tamper(by, digests) })
		if oneIn(r, 10) {
			block.Time = block.Time.Add(oneOf(r, -time.Millisecond, time.Hour))
		}
		s.done["forged proposals"]++
		return s.signProposal(by, block, round, oneOf(r, -1, -1, -1, r.Int32N(round+1)-1))
	}
	v.proposals[round] = forge()
	rival, deceived := v.proposals[round], s.someNodes()
	if !s.aims() && oneIn(r, 2) {
		rival = oneOf(r, forge(), forge(), nil)
	}
	s.log.Info("FORGE", "proposal", round, "block", fmt.Sprintf("%.3x", v.proposals[round].signed.BlockID.Hash), "rival", rival != v.proposals[round], "to", namesOf(deceived))
	for _, m := range s.rest {
		if slices.Contains(deceived, m) {
			s.say(m, rival.envelopes()...)
		} else {
			s.say(m, v.proposals[round].envelopes()...)
		}
	}
}

// tamper changes which bundles a block names.
func (s *siege) tamper(by *machine, digests types.Txs) types.Txs {
	r := s.random
	switch r.IntN(8) {
	case 0:
		return nil
	case 1:
		return append(shuffled(r, digests), digests[:r.IntN(len(digests)+1)]...)
	case 2:
		return digests
	}
	count := oneOf(r, s.justEnough(), s.justEnough(), r.IntN(len(s.ranking)+1))
	holders := s.ranking[len(s.ranking)-min(count, len(s.ranking)):]
	return append(oneOf(r, digests, nil), s.layBait(r, s.chain, by, holders, !oneIn(r, 4), oneIn(r, 4)))
}

// justEnough is how many honest nodes make a quorum with the liars.
func (s *siege) justEnough() int { return s.committee.Quorum() - len(s.liars) }

func (s *siege) say(to *machine, envelopes ...[]byte) {
	for batch := range slices.Chunk(envelopes, 200) {
		s.send(to, join(batch...), func(l link) bool { return l.topic == s.topic })
	}
}

func sealVotes(votes []*cmtproto.Vote) (envelopes [][]byte) {
	for _, vote := range votes {
		envelopes = append(envelopes, sealVote(vote))
	}
	return envelopes
}

func namesOf(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.name)
	}
	return names
}
