package comet

import (
	"context"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"ferrowmere.coop/tallyline/internal/consensus/wake"
)

// A round whose proposer is skipped still takes two steps, in which all vote for nothing. If that proposer is plainly
// absent, the next one does not wait for those votes: it casts its own, and proposes. The others follow when its
// proposal comes. To CometBFT these are only timeouts that have fired early.

// A timeout has the fields of CometBFT's unexported timeoutInfo, and so can be passed as one.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// leap ends each round that this node has skipped and need not wait out, until ctx ends.
func (v *Voter) leap(ctx context.Context) {
	for v.mayLeap.Wait(ctx) && ctx.Err() == nil {
		if at := v.skipped.Load(); at != nil && *at == *v.transport.turn.Load() && v.isOvertaken(*at) {
			v.ticker.ScheduleTimeout(timeout{0, at.height, at.round, cstypes.RoundStepPrecommitWait})
		}
	}
}

// isOvertaken reports whether the first proposer that is not skipped has already proposed, or is this node and may.
func (v *Voter) isOvertaken(at turn) bool {
	laggards, absent := v.pacer.laggards(), true
	for ; slices.Contains(laggards, v.pacer.proposer(at.height, at.round)); at.round++ {
		id := v.pacer.proposer(at.height, at.round)
		absent = absent && (v.transport.session(id) == nil || v.pacer.isAbsent(id))
	}
	next := v.pacer.proposer(at.height, at.round)
	if next == v.pacer.self {
		return absent
	}
	s := v.transport.session(next)
	return s != nil && *s.proposed.Load() == at
}

// leaveDeserted ends each round in which this node stays although an honest peer has left it, until ctx ends.
//
// A round that some nodes leapt from may never have a quorum of votes, since others can join them without voting in it.
// Gossip shows a node only its own round, so it would wait there for ever. It first gives gossip time to bring what there is.
//
// It casts both of its votes before it goes. Of the peers ahead f may be lying, and then too few have left for the rest to follow.
func (v *Voter) leaveDeserted(ctx context.Context) {
	var deserted turn
	for wake.Sleep(ctx, 2*stepsPerHeight*v.Tempo.Limits().Mend) {
		switch at := *v.transport.turn.Load(); {
		case !v.leftBehind(at):
			deserted = turn{}
		case at != deserted:
			deserted = at
		case v.consensus.GetRoundState().Step < cstypes.RoundStepPrevote:
			v.ticker.ScheduleTimeout(timeout{0, at.height, at.round, cstypes.RoundStepPropose})
		default:
			v.Log.Debug("leaving a deserted round", "height", at.height, "round", at.round)
			v.ticker.ScheduleTimeout(timeout{0, at.height, at.round, cstypes.RoundStepPrecommitWait})
		}
	}
}
