package comet_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// proposalOf returns the envelopes by which a liar proposes any bytes as a block.
func proposalOf(n *committee.Node, proposal cmtproto.Proposal, block []byte) [][]byte {
	parts := types.NewPartSetFromData(block, types.BlockPartSizeBytes)
	header := parts.Header()
	proposal.BlockID.PartSetHeader = header.ToProto()
	proposal.Signature = ed25519.Sign(n.Config.Key, types.ProposalSignBytes(n.Chain.Name(), &proposal))
	part, _ := parts.GetPart(0).ToProto()
	return [][]byte{
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.Proposal{Proposal: proposal}),
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.BlockPart{Height: proposal.Height, Round: proposal.Round, Part: *part}),
	}
}

// showOtherBytes has a liar give one victim a rewritten copy of each block that it proposes.
func showOtherBytes(liar, victim *committee.Node, rewrite func([]byte) []byte) (shown *atomic.Int32) {
	shown = new(atomic.Int32)
	liar.SetIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		envelopes, _ := codec.Unpack(message, comet.MaxEnvelopes)
		if to != victim.ID() || !committee.IsGossip(topic) || len(envelopes) == 0 {
			return message, 0
		}
		var proposal *cmtcons.Proposal
		for _, envelope := range envelopes {
			var m cmtcons.Message
			if m.Unmarshal(envelope[1:]); m.GetProposal() != nil {
				proposal = m.GetProposal()
			} else if part := m.GetBlockPart(); part != nil && proposal != nil {
				shown.Add(1)
				return codec.Pack(proposalOf(liar, proposal.Proposal, rewrite(part.Part.Bytes))), 0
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
			c := committee.New(t, 4)
			victim, liar := c.Nodes[0], c.Nodes[3]
			liar.TurnLiar()
			shown := showOtherBytes(liar, victim, rewrite)
			var named atomic.Bool
			for _, n := range c.Nodes[:3] {
				n.Config.Misled = func(id peer.ID) {
					if named.Store(true); id != liar.ID() {
						t.Error("an honest node was blamed")
					}
				}
			}
			committee.Start(c.Nodes...)
			c.Await("the liar has had its turns", func() bool {
				c.Nodes[1].Engine.Submit([]byte("more"))
				return shown.Load() >= 8 || len(victim.Done) > 0
			})
			if len(victim.Done) > 0 {
				t.Fatal(<-victim.Done)
			}
			committee.Sequence(c.Nodes[:3]...)
			c.Await("the liar is named", func() bool {
				c.Nodes[1].Engine.Submit([]byte("more"))
				return named.Load()
			})
		})
	}
}

// openSession has a node that runs no engine speak to another's, and throws away what it hears.
func openSession(n *committee.Node, to *committee.Node, heard func()) *peer.Link {
	link := n.Config.Mesh.Dial(to.ID(), peer.Topic("order/"+n.Chain.Name()))
	link.Send([]byte{})
	go func() {
		for _, err := link.Receive(context.Background()); err == nil; _, err = link.Receive(context.Background()) {
			heard()
		}
	}()
	return link
}

func TestLong_ALiarCannotHaveVotesSentToItWithoutEnd(t *testing.T) {
	c := committee.New(t, 4)
	victim, liar := c.Nodes[0], c.Nodes[3]
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	committee.Stop(c.Nodes[2]) // The next height now stays open, with two votes in it.
	victim.Engine.Submit([]byte("more"))
	c.Await("a height is stuck", func() bool { return victim.VotedAt(victim.Engine.Status().Height + 1) })

	// CometBFT notes which votes a peer has in a list that the peer supplies. This one is too short to note any.
	height := int64(victim.Engine.Status().Height + 1)
	id := cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	proposal := cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, Round: 9, BlockID: id, Signature: []byte{1}}
	var heard atomic.Int64
	openSession(liar, victim, func() { heard.Add(1) }).Send(codec.Pack([][]byte{
		comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.NewRoundStep{Height: height, Round: 9, Step: 3}),
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.Proposal{Proposal: proposal}),
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.ProposalPOL{Height: height, ProposalPol: bits.BitArray{Bits: 1, Elems: []uint64{0}}}),
	}))
	began := time.Now()
	time.Sleep(time.Second)
	if most := (time.Since(began).Seconds() + 1) * comet.GossipPerSecond / comet.GossipCharge; float64(heard.Load()) > most {
		t.Errorf("the liar was sent %d messages in %v", heard.Load(), time.Since(began))
	}
}

// FuzzAPeersGossipStopsNoNode sends a running node whatever a peer likes, at the height that
// is being decided and under the peer's own signature.
func FuzzAPeersGossipStopsNoNode(f *testing.F) {
	c := committee.Found(f, 4)
	victim, liar := c.Nodes[0], c.Nodes[3]
	liar.TurnLiar()
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	for _, seed := range sampleGossip(comet.LatestDecision(victim.Engine.Voter().Blocks)) {
		f.Add(seed, int8(0))
		f.Add(seed, int8(-1))
	}
	link := openSession(liar, victim, func() {})
	f.Fuzz(func(t *testing.T, envelope []byte, ahead int8) {
		v := victim.Engine.Voter()
		if v == nil {
			t.Fatal(<-victim.Done)
		}
		if link.Err() != nil {
			link = openSession(liar, victim, func() {})
		}
		victim.Engine.Submit([]byte("more"))
		envelope = adopt(liar, envelope, v, v.Chain.Decided(v.Blocks)+1+int64(ahead))
		for s := v.Transport().Session(liar.ID()); link.Err() == nil; s = v.Transport().Session(liar.ID()) {
			if s != nil {
				v.Transport().Dispatch(t.Context(), s, envelope)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
}

func sampleGossip(d *comet.Decision) [][]byte {
	id, some := d.Commit().BlockID.ToProto(), bits.BitArray{Bits: 4, Elems: []uint64{5}}
	part, _ := d.Parts().GetPart(0).ToProto()
	return [][]byte{
		comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.NewRoundStep{Round: 1, Step: 3}),
		comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.NewValidBlock{BlockPartSetHeader: id.PartSetHeader, BlockParts: &bits.BitArray{Bits: 1, Elems: []uint64{0}}}),
		comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.HasVote{Type: cmtproto.PrevoteType, Index: 1}),
		comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.VoteSetMaj23{Type: cmtproto.PrecommitType, BlockID: id}),
		comet.EncodeEnvelope(cmtconsensus.VoteSetBitsChannel, &cmtcons.VoteSetBits{Type: cmtproto.PrevoteType, BlockID: id, Votes: some}),
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.Proposal{Proposal: cmtproto.Proposal{Type: cmtproto.ProposalType, PolRound: -1, BlockID: id}}),
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.ProposalPOL{ProposalPol: some}),
		comet.EncodeEnvelope(cmtconsensus.DataChannel, &cmtcons.BlockPart{Part: *part}),
		comet.EncodeEnvelope(cmtconsensus.VoteChannel, &cmtcons.Vote{Vote: &cmtproto.Vote{Type: cmtproto.PrecommitType, BlockID: id, Timestamp: d.Block().Time}}),
	}
}

// adopt moves a message to a height, and signs it if it is a vote or a proposal.
func adopt(n *committee.Node, envelope []byte, v *comet.Voter, height int64) []byte {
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
		m.Vote.Height, m.Vote.ValidatorAddress = height, committee.CometAddress(n.Config.Key)
		m.Vote.ValidatorIndex, _ = v.Genesis().Validators.GetByAddress(m.Vote.ValidatorAddress)
		m.Vote.Signature = ed25519.Sign(n.Config.Key, types.VoteSignBytes(n.Chain.Name(), m.Vote))
	case *cmtcons.Proposal:
		m.Proposal.Height = height
		m.Proposal.Signature = ed25519.Sign(n.Config.Key, types.ProposalSignBytes(n.Chain.Name(), &m.Proposal))
	default:
		reflect.ValueOf(message).Elem().FieldByName("Height").SetInt(height)
	}
	return comet.EncodeEnvelope(envelope[0], message)
}

func FuzzAHeaderHasOneBlock(f *testing.F) {
	c := committee.Found(f, 4)
	committee.Start(c.Nodes...)
	committee.SequenceMany(2, c.Nodes...)
	v := c.Nodes[0].Engine.Voter()
	real := map[string][]byte{}
	for _, d := range []*comet.Decision{comet.DecisionAt(v.Blocks, 1), comet.DecisionAt(v.Blocks, 2)} {
		real[string(d.Block().Hash())] = d.Parts().GetPart(0).Bytes
		f.Add([]byte(d.Parts().GetPart(0).Bytes))
	}
	committee.Stop(c.Nodes...)
	f.Fuzz(func(t *testing.T, data []byte) {
		if v.CheckBlock(data) != nil {
			return
		}
		block, _ := comet.DecodeBlock(data)
		if other, ok := real[string(block.Hash())]; ok && !slices.Equal(other, data) {
			t.Error("a second block with one header passed the filter")
		}
	})
}

func field(number protowire.Number, values ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(values, nil))
}

// The padding is a first value for the signature, which the true one then replaces.
func TestPaddedVotesAreRefused(t *testing.T) {
	c := committee.New(t, 4)
	committee.Start(c.Nodes...)
	committee.SequenceMany(2, c.Nodes...)
	v := c.Nodes[0].Engine.Voter()
	commit := comet.LatestDecision(v.Blocks).Commit().ToProto()
	place := slices.IndexFunc(commit.Signatures, func(s cmtproto.CommitSig) bool { return s.Signature != nil })
	vote, _ := comet.DecisionAt(v.Blocks, commit.Height).Commit().GetVote(int32(place)).ToProto().Marshal()
	signature, _ := commit.Signatures[place].Marshal()
	commit.Signatures = nil
	head, _ := commit.Marshal()
	c.Await("a session", func() bool { return v.Transport().Session(c.Nodes[1].ID()) != nil })
	from := v.Transport().Session(c.Nodes[1].ID())
	send := func(inVote, inCommit []byte) (gossiped, reported error) {
		_, reported = comet.DecodeCommit(slices.Concat(head, field(comet.SignaturesField, inCommit, signature)))
		return v.Transport().Dispatch(t.Context(), from, append([]byte{cmtconsensus.VoteChannel}, field(6, field(1, inVote, vote))...)), reported
	}
	gossiped, reported := send(nil, nil)
	require.NoError(t, errors.Join(gossiped, reported))
	gossiped, reported = send(field(8, make([]byte, 50<<10)), field(4, make([]byte, 50<<10)))
	assert.ErrorContains(t, gossiped, "padded")
	assert.ErrorContains(t, reported, "padded")
}

func TestTheDerivedStateIsCometsOwn(t *testing.T) {
	c := committee.New(t, 4)
	committee.Start(c.Nodes...)
	for range 6 {
		committee.Sequence(c.Nodes...)
		v := c.Nodes[0].Engine.Voter()
		live := v.Consensus().GetState()
		derived := comet.StateAfter(v.Genesis(), comet.DecisionAt(v.Blocks, live.LastBlockHeight))
		if !bytes.Equal(live.Bytes(), derived.Bytes()) {
			t.Fatalf("after block %d, CometBFT has\n%+v\nnot\n%+v", live.LastBlockHeight, live, derived)
		}
		if proposer := v.Proposer(live.LastBlockHeight+1, 0); !bytes.Equal(proposer[:], live.Validators.GetProposer().PubKey.Bytes()) {
			t.Fatalf("the pacer expects the wrong proposer after block %d", live.LastBlockHeight)
		}
	}
}

// CometBFT keeps goroutines for each session. One takes CometBFT's lock if the peer says that it is far behind.
func TestClosedSessionsAreFreedWhileTheEngineWaitsForItsNode(t *testing.T) {
	c := committee.New(t, 7)
	held, others, liar := c.Nodes[0], c.Nodes[1:6], c.Nodes[6]
	held.HoldAfter(2)
	committee.Start(others...)
	committee.SequenceMany(3+consensus.MaxUndelivered, others...)
	c.Await("the engine waits", func() bool { return held.Engine.Status().Height > 2+consensus.MaxUndelivered })

	var sessions []weak.Pointer[comet.Session]
	for range 5 {
		link := liar.Config.Mesh.Dial(held.ID(), peer.Topic("order/"+c.Chain.Name()))
		link.Send([]byte{})
		link.Send(codec.Pack([][]byte{comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.NewRoundStep{Height: 2, Step: 1})}))
		board := held.Engine.Voter().Transport()
		c.Await("a session begins", func() bool { s := board.Session(liar.ID()); return s != nil && s.Height() == 2 })
		sessions = append(sessions, weak.Make(board.Session(liar.ID())))
		time.Sleep(100 * time.Millisecond) // for CometBFT's next poll
		link.Close()
		c.Await("the session ends", func() bool { return board.Session(liar.ID()) == nil })
	}
	c.Await("the sessions are freed", func() bool {
		time.Sleep(200 * time.Millisecond)
		runtime.GC()
		return !slices.ContainsFunc(sessions, func(s weak.Pointer[comet.Session]) bool { return s.Value() != nil })
	})
}

func TestAnEngineThatIsStoppedWithAFullQueueIsFreed(t *testing.T) {
	c := committee.New(t, 4)
	held, others := c.Nodes[0], c.Nodes[1:]
	held.HoldAfter(2)
	committee.Start(others...)
	committee.SequenceMany(3+consensus.MaxUndelivered, others...)
	c.Await("the engine waits", func() bool { return held.Engine.Status().Height > 2+consensus.MaxUndelivered })
	state := weak.Make(held.Engine.Voter().Consensus())
	vote := comet.EncodeEnvelope(cmtconsensus.VoteChannel, &cmtcons.Vote{Vote: held.Engine.Voter().Witness.LatestVote(others[0].ID())})
	others[0].Stop()
	link := openSession(others[0], held, func() {})
	c.Await("the queue is full", func() bool {
		link.Send(codec.Pack(slices.Repeat([][]byte{vote}, 4)))
		queue := comet.Unexported(state.Value(), "peerMsgQueue")
		return queue.Len() == queue.Cap()
	})
	for range 40 { // CometBFT takes a few more messages as it stops, so more sessions than that must be waiting for room.
		openSession(others[0], held, func() {}).Send(codec.Pack([][]byte{vote}))
		time.Sleep(20 * time.Millisecond)
	}
	held.Stop()
	c.Await("the engine is freed", func() bool {
		time.Sleep(200 * time.Millisecond)
		runtime.GC()
		return state.Value() == nil
	})
}
