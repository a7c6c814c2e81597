package consensus

import (
	"context"
	"crypto/ed25519"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

// proposalOf returns the envelopes by which a liar proposes any bytes as a block.
func (n *node) proposalOf(proposal cmtproto.Proposal, block []byte) [][]byte {
	parts := types.NewPartSetFromData(block, types.BlockPartSizeBytes)
	header := parts.Header()
	proposal.BlockID.PartSetHeader = header.ToProto()
	proposal.Signature = ed25519.Sign(n.config.Key, types.ProposalSignBytes(n.chain.name(), &proposal))
	part, _ := parts.GetPart(0).ToProto()
	return [][]byte{
		encodeEnvelope(consensus.DataChannel, &cmtcons.Proposal{Proposal: proposal}),
		encodeEnvelope(consensus.DataChannel, &cmtcons.BlockPart{Height: proposal.Height, Round: proposal.Round, Part: *part}),
	}
}

// showOtherBytes has a liar give one victim a rewritten copy of each block that it proposes.
func showOtherBytes(liar, victim *node, rewrite func([]byte) []byte) (shown *atomic.Int32) {
	shown = new(atomic.Int32)
	liar.setIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		envelopes, _ := decodeList(message, maxEnvelopes)
		if to != victim.id() || !isGossip(topic) || len(envelopes) == 0 {
			return message, 0
		}
		var proposal *cmtcons.Proposal
		for _, envelope := range envelopes {
			var m cmtcons.Message
			if m.Unmarshal(envelope[1:]); m.GetProposal() != nil {
				proposal = m.GetProposal()
			} else if part := m.GetBlockPart(); part != nil && proposal != nil {
				shown.Add(1)
				return encodeList(liar.proposalOf(proposal.Proposal, rewrite(part.Part.Bytes))...), 0
			}
		}
		return message, 0
	})
	return shown
}

func changed(change func(*cmtproto.Block)) func([]byte) []byte {
	return func(data []byte) []byte {
		var block cmtproto.Block
		block.Unmarshal(data)
		change(&block)
		data, _ = block.Marshal()
		return data
	}
}

func TestABlockShownDifferentlyToOneNodeDoesNotStopIt(t *testing.T) {
	for name, rewrite := range map[string]func([]byte) []byte{
		"a field that nobody reads":               func(data []byte) []byte { return append(slices.Clone(data), 15<<3, 1) },
		"another round on the last block's votes": changed(func(b *cmtproto.Block) { b.LastCommit.Round++ }),
		"another height on them":                  changed(func(b *cmtproto.Block) { b.LastCommit.Height++ }),
		"the last time that can be written": changed(func(b *cmtproto.Block) {
			b.Header.Time = time.Date(10000, 1, 1, 0, 0, 0, -1, time.UTC)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommittee(t, 4)
			victim, liar := c.nodes[0], c.nodes[3]
			liar.lies = true
			shown := showOtherBytes(liar, victim, rewrite)
			var named atomic.Bool
			for _, n := range c.nodes[:3] {
				n.config.Misled = func(id peer.ID) {
					if named.Store(true); id != liar.id() {
						t.Error("an honest node was blamed")
					}
				}
			}
			start(c.nodes...)
			c.await("the liar has had its turns", func() bool {
				c.nodes[1].engine.Submit([]byte("more"))
				return shown.Load() >= 8 || len(victim.done) > 0
			})
			if len(victim.done) > 0 {
				t.Fatal(<-victim.done)
			}
			order(c.nodes[:3]...)
			c.await("the liar is named", func() bool {
				c.nodes[1].engine.Submit([]byte("more"))
				return named.Load()
			})
		})
	}
}

// openSession has a node that runs no engine speak to another's, and throws away what it hears.
func (n *node) openSession(to *node, heard func()) *peer.Link {
	link := n.config.Mesh.Dial(to.id(), peer.Topic("order/"+n.chain.name()))
	link.Send([]byte{})
	go func() {
		for _, err := link.Receive(context.Background()); err == nil; _, err = link.Receive(context.Background()) {
			heard()
		}
	}()
	return link
}

func TestALiarCannotHaveVotesSentToItWithoutEnd(t *testing.T) {
	c := newCommittee(t, 4)
	victim, liar := c.nodes[0], c.nodes[3]
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	stop(c.nodes[2]) // The next height now stays open, with two votes in it.
	victim.engine.Submit([]byte("more"))
	c.await("a height is stuck", func() bool { return victim.votedAt(victim.engine.Status().Height + 1) })

	// CometBFT notes which votes a peer has in a list that the peer supplies. This one is too short to note any.
	height := int64(victim.engine.Status().Height + 1)
	id := cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	proposal := cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, Round: 9, BlockID: id, Signature: []byte{1}}
	var heard atomic.Int64
	liar.openSession(victim, func() { heard.Add(1) }).Send(encodeList(
		encodeEnvelope(consensus.StateChannel, &cmtcons.NewRoundStep{Height: height, Round: 9, Step: 3}),
		encodeEnvelope(consensus.DataChannel, &cmtcons.Proposal{Proposal: proposal}),
		encodeEnvelope(consensus.DataChannel, &cmtcons.ProposalPOL{Height: height, ProposalPol: bits.BitArray{Bits: 1, Elems: []uint64{0}}}),
	))
	began := time.Now()
	time.Sleep(time.Second)
	if most := (time.Since(began).Seconds() + 1) * gossipPerSecond / gossipCharge; float64(heard.Load()) > most {
		t.Errorf("the liar was sent %d messages in %v", heard.Load(), time.Since(began))
	}
}

// FuzzAPeersGossipStopsNoNode sends a running node whatever a peer likes, at the height that
// is being decided and under the peer's own signature.
func FuzzAPeersGossipStopsNoNode(f *testing.F) {
	c := foundCommittee(f, 4)
	victim, liar := c.nodes[0], c.nodes[3]
	liar.lies = true
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	for _, seed := range sampleGossip(victim.engine.voter.Load().window.latest()) {
		f.Add(seed, int8(0))
		f.Add(seed, int8(-1))
	}
	link := liar.openSession(victim, func() {})
	f.Fuzz(func(t *testing.T, envelope []byte, ahead int8) {
		v := victim.engine.voter.Load()
		if v == nil {
			t.Fatal(<-victim.done)
		}
		if link.Err() != nil {
			link = liar.openSession(victim, func() {})
		}
		victim.engine.Submit([]byte("more"))
		envelope = liar.adopt(envelope, v, v.decided()+1+int64(ahead))
		for s := v.switchboard.session(liar.id()); link.Err() == nil; s = v.switchboard.session(liar.id()) {
			if s != nil {
				v.switchboard.dispatch(t.Context(), s, envelope)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
}

func sampleGossip(d *decision) [][]byte {
	id, some := d.commit.BlockID.ToProto(), bits.BitArray{Bits: 4, Elems: []uint64{5}}
	part, _ := d.parts.GetPart(0).ToProto()
	return [][]byte{
		encodeEnvelope(consensus.StateChannel, &cmtcons.NewRoundStep{Round: 1, Step: 3}),
		encodeEnvelope(consensus.StateChannel, &cmtcons.NewValidBlock{BlockPartSetHeader: id.PartSetHeader, BlockParts: &bits.BitArray{Bits: 1, Elems: []uint64{0}}}),
		encodeEnvelope(consensus.StateChannel, &cmtcons.HasVote{Type: cmtproto.PrevoteType, Index: 1}),
		encodeEnvelope(consensus.StateChannel, &cmtcons.VoteSetMaj23{Type: cmtproto.PrecommitType, BlockID: id}),
		encodeEnvelope(consensus.VoteSetBitsChannel, &cmtcons.VoteSetBits{Type: cmtproto.PrevoteType, BlockID: id, Votes: some}),
		encodeEnvelope(consensus.DataChannel, &cmtcons.Proposal{Proposal: cmtproto.Proposal{Type: cmtproto.ProposalType, PolRound: -1, BlockID: id}}),
		encodeEnvelope(consensus.DataChannel, &cmtcons.ProposalPOL{ProposalPol: some}),
		encodeEnvelope(consensus.DataChannel, &cmtcons.BlockPart{Part: *part}),
		encodeEnvelope(consensus.VoteChannel, &cmtcons.Vote{Vote: &cmtproto.Vote{Type: cmtproto.PrecommitType, BlockID: id, Timestamp: d.block.Time}}),
	}
}

// adopt moves a message to a height, and signs it if it is a vote or a proposal.
func (n *node) adopt(envelope []byte, v *voter, height int64) []byte {
	var wrapped cmtcons.Message
	if len(envelope) == 0 || wrapped.Unmarshal(envelope[1:]) != nil {
		return envelope
	}
	message, err := wrapped.Unwrap()
	if err != nil {
		return envelope
	}
	defer func() { recover() }() // CometBFT will not sign for a malformed block id. Nothing is sent then.
	switch m := message.(type) {
	case *cmtcons.Vote:
		m.Vote.Height, m.Vote.ValidatorAddress = height, cometAddress(n.config.Key)
		m.Vote.ValidatorIndex, _ = v.genesis.Validators.GetByAddress(m.Vote.ValidatorAddress)
		m.Vote.Signature = ed25519.Sign(n.config.Key, types.VoteSignBytes(n.chain.name(), m.Vote))
	case *cmtcons.Proposal:
		m.Proposal.Height = height
		m.Proposal.Signature = ed25519.Sign(n.config.Key, types.ProposalSignBytes(n.chain.name(), &m.Proposal))
	default:
		reflect.ValueOf(message).Elem().FieldByName("Height").SetInt(height)
	}
	return encodeEnvelope(envelope[0], message)
}

func FuzzAHeaderHasOneBlock(f *testing.F) {
	c := foundCommittee(f, 4)
	start(c.nodes...)
	orderMany(2, c.nodes...)
	v := c.nodes[0].engine.voter.Load()
	real := map[string][]byte{}
	for _, d := range []*decision{v.window.at(1), v.window.at(2)} {
		real[string(d.block.Hash())] = d.parts.GetPart(0).Bytes
		f.Add([]byte(d.parts.GetPart(0).Bytes))
	}
	stop(c.nodes...)
	f.Fuzz(func(t *testing.T, data []byte) {
		if (&screen{genesis: v.genesis}).checkBlock(data) != nil {
			return
		}
		block, _ := decodeBlock(data)
		if other, ok := real[string(block.Hash())]; ok && !slices.Equal(other, data) {
			t.Error("a second block with one header passed the screen")
		}
	})
}

func FuzzAReportProvesNothingUnsigned(f *testing.F) {
	genesis, _ := Chain{First: 1, Start: time.Unix(1, 0), Nodes: []peer.ID{{1, 2, 3}}}.genesis()
	d := decisionOf(2)
	vote, _ := (&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 2, ValidatorAddress: make([]byte, 20), Signature: make([]byte, 64)}).Marshal()
	f.Add(encodeCommit(d.commit), vote, d.encode())
	self := foundCommittee(f, 1).nodes[0]
	f.Fuzz(func(t *testing.T, latest, yourVote, block []byte) {
		var shown showing
		(&run{Config: self.config, genesis: genesis}).weigh(&report{Latest: latest, YourVote: yourVote, Blocks: [][]byte{block}}, 2, &shown)
		if shown != (showing{}) {
			t.Errorf("it showed %+v", shown)
		}
	})
}
