package comet

import (
	"context"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

// The tests that run whole committees import the engine, and so are outside this package. This is their way in.

const (
	CheckEvery      = checkEvery
	GossipCharge    = gossipCharge
	GossipPerSecond = gossipPerSecond
	MaxEnvelopes    = maxEnvelopes
	SignaturesField = signaturesField
)

type (
	Decision = decision
	Session  = session
)

var (
	DecisionAt     = decisionAt
	DecodeBlock    = decodeBlock
	DecodeCommit   = decodeCommit
	EncodeEnvelope = encodeEnvelope
	LatestDecision = latestDecision
	StateAfter     = stateAfter
	Unexported     = unexported
)

func (c Chain) Genesis() (state.State, error) { return c.genesis() }
func (c Chain) Name() string                  { return c.name() }

func (v *Voter) Consensus() *cmtconsensus.State             { return v.consensus }
func (v *Voter) Genesis() state.State                       { return v.genesis }
func (v *Voter) Reactor() *cmtconsensus.Reactor             { return v.reactor }
func (v *Voter) Transport() *transport                      { return v.transport }
func (v *Voter) Proposer(height int64, round int32) peer.ID { return v.pacer.proposer(height, round) }
func (v *Voter) CheckBlock(data []byte) error               { return (&filter{genesis: v.genesis}).checkBlock(data) }

func (d *decision) Block() *types.Block   { return d.block }
func (d *decision) Commit() *types.Commit { return d.commit }
func (d *decision) Parts() *types.PartSet { return d.parts }

func (s *session) Height() int64    { return s.height.Load() }
func (s *session) Link() *peer.Link { return s.link }

func (b *transport) Each(visit func(*session))   { b.each(visit) }
func (b *transport) Session(id peer.ID) *session { return b.session(id) }

func (b *transport) Dispatch(ctx context.Context, from *session, envelope []byte) error {
	return b.dispatch(ctx, from, envelope)
}

func (v *Voter) VerifyNext(blocks [][]byte) ([]*decision, error) { return v.verifyNext(blocks) }
