package sim

import (
	"bytes"
	"maps"
	"slices"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

// A watch is what forging liars know of one chain. They see each message as it is sent, whoever it is for.
type watch struct {
	*chain
	begun    int64          // the highest height that any node has proposed or voted at
	reached  int64          // the highest that an honest node has entered
	besieged map[int64]bool // heights at which the liars' own engines are not heard
	view     *view          // of the latest of those
	changed  event
}

// A view is where the honest nodes stand at one height.
type view struct {
	height    int64
	rounds    map[*machine]int32
	locks     map[*machine]string // the hash of the block that each is locked on
	votes     []*cmtproto.Vote    // each once
	proposals map[int32]*proposal
	blocks    []*cmtproto.Part // from the liars' own engines too
}

func (g *gang) watchOf(topic peer.Topic) *watch {
	if g.watches[topic] == nil {
		g.judge.followHandovers()
		if epochOf(topic) > g.judge.roster.Epoch() {
			return nil
		}
		w := &watch{chain: newChain(topic, g.judge.roster), besieged: map[int64]bool{}, view: new(view)}
		g.watches[topic] = w
		go g.besiege(w, fork(g.random))
	}
	return g.watches[topic]
}

// beginSiege has the liars' engines go unheard at a height, and watches it.
func (w *watch) beginSiege(height int64) {
	w.besieged[height] = true
	w.view = &view{height: height, rounds: map[*machine]int32{}, locks: map[*machine]string{}, proposals: map[int32]*proposal{}}
}

func (w *watch) underSiege() bool { return w.reached <= w.view.height }

func (w *watch) overhear(from *machine, m *cmtcons.Message) {
	height, step := heightOf(m), m.GetNewRoundStep()
	if w.begun = max(w.begun, height); step != nil && !from.liar {
		height = step.Height
		w.reached = max(w.reached, height)
	}
	if height == w.view.height && height > 0 {
		w.view.overhear(from, m)
	}
	if height >= w.view.height {
		w.changed.fire()
	}
}

func (v *view) overhear(from *machine, m *cmtcons.Message) {
	switch step, vote, p, part := m.GetNewRoundStep(), m.GetVote().GetVote(), m.GetProposal(), m.GetBlockPart(); {
	case part != nil:
		if !slices.ContainsFunc(v.blocks, func(known *cmtproto.Part) bool { return bytes.Equal(known.Bytes, part.Part.Bytes) }) {
			v.blocks = append(v.blocks, &part.Part)
		}
		if p := v.proposals[part.Round]; p != nil && bytes.Equal(p.signed.BlockID.PartSetHeader.Hash, part.Part.Proof.LeafHash) {
			p.part = &part.Part
		}
	case from.liar:
	case step != nil:
		v.rounds[from] = max(v.rounds[from], step.Round)
	case p != nil && v.proposals[p.Proposal.Round] == nil:
		v.proposals[p.Proposal.Round] = &proposal{signed: p.Proposal}
	case vote != nil && bytes.Equal(vote.ValidatorAddress, addressOf(from)) && !v.hasVoted(from, vote.Type, vote.Round):
		v.votes, v.rounds[from] = append(v.votes, vote), max(v.rounds[from], vote.Round)
		// A node locks on what it precommits, and then prevotes for nothing else.
		if block := string(vote.BlockID.Hash); vote.Type == cmtproto.PrecommitType && block != "" {
			v.locks[from] = block
		} else if vote.Type == cmtproto.PrevoteType && block != v.locks[from] {
			delete(v.locks, from)
		}
	}
}

func (v *view) hasVoted(m *machine, kind cmtproto.SignedMsgType, round int32) bool {
	address := addressOf(m)
	return slices.ContainsFunc(votesIn(v.votes, kind, round), func(vote *cmtproto.Vote) bool { return bytes.Equal(vote.ValidatorAddress, address) })
}

func votesIn(votes []*cmtproto.Vote, kind cmtproto.SignedMsgType, round int32) []*cmtproto.Vote {
	return those(votes, func(vote *cmtproto.Vote) bool { return vote.Type == kind && vote.Round == round })
}

func (v *view) lockedBlocks() int { return len(slices.Compact(slices.Sorted(maps.Values(v.locks)))) }

// front is the highest round that an honest node has entered.
func (v *view) front() (round int32) {
	for _, r := range v.rounds {
		round = max(round, r)
	}
	return round
}

// favourite is the block that is nearest to a quorum in a round, or none.
func (v *view) favourite(round int32) (best cmtproto.BlockID) {
	if p := v.proposals[round]; p != nil {
		best = p.signed.BlockID
	}
	counts := map[string]int{}
	for _, vote := range votesIn(v.votes, cmtproto.PrevoteType, round) {
		if block := string(vote.BlockID.Hash); block != "" {
			if counts[block]++; counts[block] > counts[string(best.Hash)] {
				best = vote.BlockID
			}
		}
	}
	return best
}

// muffle drops the messages of a liar's own engine that concern a height under siege.
func (w *watch) muffle(gossip []byte) []byte {
	if len(gossip) == 0 {
		return gossip // It opens a session.
	}
	return join(those(envelopesIn(gossip), func(envelope []byte) bool { return !w.besieged[heightOf(unseal(envelope))] })...)
}
