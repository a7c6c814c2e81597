// Package workload reads a workload file and turns it into a population and a
// schedule that depend on nothing but the file and its seed.
package workload

import (
	"math"
	"slices"
	"time"
)

// MaxDevices is how many devices an account may have.
const MaxDevices = 5

// A Workload says who exists and what happens to them. Its JSON form is the
// workload file; docs/lab.md describes every key.
type Workload struct {
	Seed          int64   `json:"seed"`
	Scale         float64 `json:"scale"`
	TimeScale     float64 `json:"time_scale"`
	GrantLifetime float64 `json:"grant_lifetime"`
	Groups        Groups  `json:"groups"`
	Events        []Event `json:"events"`
}

// Groups keeps the file's order, in which payees are numbered.
type Groups []Group

// A Group is a set of accounts whose traits come from the same draws.
type Group struct {
	Name        string  `json:"-"`
	Accounts    float64 `json:"accounts"`
	Devices     Draw    `json:"devices"`
	CreditLimit Draw    `json:"credit_limit"`
	ClockOffset Draw    `json:"clock_offset"`
	RTT         Draw    `json:"rtt_ms"`
	// Kbits and LossPercent give devices a poor link. They are off so that a run measures the committee; set them to
	// judge rural members' waits. journal/transport.md compares transports on such links.
	Kbits       *Draw   `json:"kbit_s,omitempty"`
	LossPercent float64 `json:"loss_percent,omitempty"`
}

// An Event is a list of actions, for devices or for nodes, and when they fall due.
type Event struct {
	Do    []Action `json:"do"`
	At    *Draw    `json:"at,omitempty"`
	Times int      `json:"times"`
	Every Draw     `json:"every"`
	// Together has an account's devices act at once, and so contend for its credit. It is off since they usually act
	// apart. Set it to test that race.
	Together bool     `json:"together,omitempty"`
	Who      []string `json:"who,omitzero"`
	Slots    []int    `json:"slots,omitzero"`
	Spends   *Draw    `json:"spends,omitempty"`
	Amount   *Draw    `json:"amount,omitempty"`
	To       []string `json:"to,omitzero"`
	Skew     *float64 `json:"skew,omitempty"`
	// Unopened sends a share of spends to no account. It is 0 since such spends are rare; set it
	// to test bounces.
	Unopened float64 `json:"unopened,omitempty"`
	By       *Draw   `json:"by,omitempty"`
	Nodes    []int   `json:"nodes,omitzero"`
	For      *Draw   `json:"for,omitempty"`
}

// An Action is one thing that a device does, or that is done to a node.
type Action string

// What devices do.
const (
	Spend     Action = "spend"
	Pay       Action = "pay"
	Sync      Action = "sync"
	Surrender Action = "surrender"
	Replay    Action = "replay"
	Crash     Action = "crash"
	Restore   Action = "restore"
	Lose      Action = "lose"

	WrongClock Action = "wrong-clock"
	RightClock Action = "right-clock"
)

// What is done to nodes.
const (
	Kill      Action = "kill"
	Wipe      Action = "wipe"
	Pause     Action = "pause"
	Partition Action = "partition"
	Recover   Action = "recover"
	LieYes    Action = "lie-yes"
	LieSplit  Action = "lie-split"
	LieJunk   Action = "lie-junk"
	LieSlow   Action = "lie-slow"
	LieHoard  Action = "lie-hoard"
)

// Faults that a workload file cannot name. They are added at launch.
const (
	OldDisk    Action = "old-disk"
	TornTail   Action = "torn-tail"
	FlippedBit Action = "flipped-bit"
	Restart    Action = "restart"
	Replace    Action = "replace"
	SlowDisk   Action = "slow-disk"

	LieFlood    Action = "lie-flood"
	LieRubbish  Action = "lie-rubbish"
	LieEmpty    Action = "lie-empty"
	LieGreedy   Action = "lie-greedy"
	LieWithhold Action = "lie-withhold"
	LieCut      Action = "lie-cut"
	LieFull     Action = "lie-full"
	LieTrickle  Action = "lie-trickle"

	ForgedSyncs     Action = "forged-syncs"
	LoopingDevice   Action = "looping-device"
	EndlessReplays  Action = "endless-replays"
	SlowConnections Action = "slow-connections"
	StalledUploads  Action = "stalled-uploads"
)

var (
	deviceActions = []Action{Spend, Pay, Sync, Surrender, Replay, Crash, Restore, Lose, WrongClock, RightClock}
	lies          = []Action{LieYes, LieSplit, LieJunk, LieSlow, LieHoard, LieFlood, LieRubbish, LieEmpty, LieGreedy, LieWithhold, LieCut, LieFull, LieTrickle}
	abuses        = []Action{ForgedSyncs, LoopingDevice, EndlessReplays, SlowConnections, StalledUploads}
	extraFaults   = append([]Action{OldDisk, TornTail, FlippedBit, Restart, Replace, SlowDisk, LieFlood, LieRubbish, LieEmpty, LieGreedy, LieWithhold, LieCut, LieFull, LieTrickle}, abuses...)
	nodeActions   = slices.Concat([]Action{Kill, Wipe, Pause, Partition, Recover, LieYes, LieSplit, LieJunk, LieSlow, LieHoard}, extraFaults)
)

// UsesNetwork reports whether a device needs signal for the action.
func (a Action) UsesNetwork() bool { return a == Sync || a == Surrender || a == Replay }

// IsLie reports whether the action makes a node lie.
func (a Action) IsLie() bool { return slices.Contains(lies, a) }

// IsAbuse reports whether the action attacks a node from outside.
func (a Action) IsAbuse() bool { return slices.Contains(abuses, a) }

// HarmsDisk reports whether the action takes from a node something that it had saved.
func (a Action) HarmsDisk() bool {
	return a == Wipe || a == OldDisk || a == TornTail || a == FlippedBit
}

// OnNodes reports whether the event is a fault of nodes, not a round of devices.
func (e *Event) OnNodes() bool { return slices.Contains(nodeActions, e.Do[0]) }

// IsSetUp reports whether the event runs before time 0.
func (e *Event) IsSetUp() bool { return e.At == nil }

// Lifetime is a grant's lifetime under the time scale.
func (w *Workload) Lifetime() time.Duration { return w.scaled(w.GrantLifetime) }

func (w *Workload) scaled(s float64) time.Duration { return seconds(s * w.TimeScale) }

func seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }

// size is a group's number of accounts under the scale. The small discount
// keeps a product such as 20000 × 0.07 = 1400.0000000000002 from rounding up.
func (w *Workload) size(g *Group) int { return int(math.Ceil(g.Accounts * w.Scale * (1 - 1e-12))) }
