// Package tempo sets a node's timeouts, windows and batches from what it measures of its committee.
//
// limits.go has all the limits, as one function of the measures, and its test checks how they relate. meter.go takes
// the measures. Byzantine nodes cannot raise a measure beyond what the honest nodes alone would make it, because each
// is this node's own, or the time in which the quickest quorum answers. No limit bears on safety.
package tempo

import "time"

// Measures describe a committee as one node finds it.
type Measures struct {
	Trip  time.Duration // the round trip within which it reaches a quorum
	Flush time.Duration // an fsync of its own disk
	Step  time.Duration // from its choice of a vote until it has a quorum's: the others' fsyncs, and one way
	// Busy is how many commands the last block would have had, if each node had sent as many as an honest one did.
	Busy int
}

const (
	// The least limits suit any committee whose steps and round trips are within these.
	usualStep, usualTrip = 50 * time.Millisecond, 50 * time.Millisecond
	// A measure counts for no more than slowest. Consensus still goes on beyond it, as each failed round lengthens its timeouts.
	slowest = 5 * time.Second

	// LeastSubmit and LongestSubmit bound Limits.Submit.
	LeastSubmit, LongestSubmit = 15 * time.Second, time.Minute
)

// Limits are how long a node waits for things.
type Limits struct {
	Measures

	// In consensus:
	Block    time.Duration // between two blocks, at least
	Proposal time.Duration // for a proposal
	Bundles  time.Duration // for the bundles that it names
	Vouched  time.Duration // more, for bundles that f+1 peers hold
	Vote     time.Duration // for more prevotes, if the first 2f+1 differ
	Late     time.Duration // after a block is decided, before a vote for it counts as late
	Prompt   time.Duration // for a node's proposals on average, before it is skipped
	Mend     time.Duration // for a peer to get on by itself, before it is sent what it may lack
	Skip     time.Duration // before it waits again for a proposer that wasted a turn

	// In the mempool:
	Batch       time.Duration // between two of its bundles, or two announcements of those that it holds, at least
	Spread      time.Duration // for a bundle to reach a quorum, before it sends fewer commands
	LeaveToPeer time.Duration // for a peer's copy of a command to be sequenced, before it sends its own
	Outbox      time.Duration // for room to send a command, before it refuses others
	StuckLane   time.Duration // for a block to make room in a peer's full lane, before it empties that

	Linger time.Duration // for more messages about queries, to share a write to a peer

	// In the pipeline:
	Remind       time.Duration // for a certificate, before it sends its vote again
	Lead         time.Duration // for a certificate, before it takes no more blocks
	LeadPatience time.Duration // for any progress in certificates, before it takes blocks again
	Submit       time.Duration // for a confirmation, before the caller is told to try elsewhere
	Level        time.Duration // more than usual, for a node that has joined to draw level, before it goes back to the archives
	// Slack is how much longer than usual a confirmation takes, with no load at all.
	Slack time.Duration
}

// For returns the limits that suit some measures.
func For(m Measures) Limits {
	const ms = time.Millisecond
	// A block takes two steps and a one-way trip. A command may wait for one block to end before its own begins, then
	// for two fsyncs of the archive. Spreading it and signing its outcome take three more one-way trips.
	step := max(min(max(m.Step, m.Flush+m.Trip/2), slowest)-usualStep, 0)
	trip := max(min(m.Trip, slowest)-usualTrip, 0)
	slack := 8*step + 3*trip
	// A block costs every node some 30 signature checks and a hundred messages, however little is in it. So a busy
	// committee makes fewer.
	block := min(25*ms+time.Duration(m.Busy)*ms*2/5, 100*ms)
	return Limits{
		Measures: m,

		Block:    block,
		Proposal: 300*ms + step*9/4,
		Bundles:  400*ms + 2*trip,
		Vouched:  2000*ms + 2*trip,
		Vote:     50*ms + step,
		Late:     150*ms + step,
		Prompt:   80*ms + step*3/2,
		Mend:     120*ms + step*5/4,
		Skip:     10_000*ms + 4*slack,

		Batch:       block / 3,
		Spread:      250*ms + trip*3/2,
		LeaveToPeer: 2000*ms + slack*3/4,
		Outbox:      8000*ms + 4*trip,
		StuckLane:   10_000*ms + slack,

		Linger: (block - 25*ms) / 5,

		Remind:       200*ms + 2*step,
		Level:        min(80*trip, 20_000*ms),
		Lead:         1000*ms + 4*step,
		LeadPatience: 5000*ms + 4*step,
		Submit:       min(LeastSubmit+2*slack, LongestSubmit),
		Slack:        slack,
	}
}
