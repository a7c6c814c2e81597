package api

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// A State is how far a node is from serving.
type State string

// The states of a running node.
const (
	// CatchingUp: it does not vote yet, and so counts as one of the f faults. Towards
	// the end of this, it answers clients.
	CatchingUp State = "catching_up"
	// Ready: it answers clients, it has voted lately, and its trial commands are being confirmed.
	Ready State = "ready"
	// NoQuorum: it reaches too few nodes, its trials are not confirmed in time, or no certificate has come for well over a heartbeat.
	NoQuorum State = "no_quorum"
	// Retired: a handover left it out of the committee. It only passes on
	// handovers, so that devices find their way to the new committee.
	Retired State = "retired"
	// Recovering: it is frozen, and confirms nothing until the stewards have recovered the committee.
	Recovering State = "recovering"
	// RolledBack: it has seen proof that the committee lost confirmed blocks, and waits for an order to recover.
	RolledBack State = "rolled_back"
)

// Health is what a node says of itself. Nothing proves it.
type Health struct {
	State State `json:"state"`
	// Key tells which node has answered at an address that proves none, as a web address does not.
	Key protocol.PublicKey `json:"key,omitzero"`
	// Epoch is the committee's epoch, as far as this node has followed it.
	Epoch uint32 `json:"epoch"`
	// Build names the program that it runs, and Rules is the newest version of the rules which that supports.
	Build string `json:"build"`
	Rules int    `json:"rules"`
	// Applied and Certified are heights.
	Applied   uint64 `json:"applied"`
	Certified uint64 `json:"certified"`
	// Waiting is the number of commands admitted here and not yet confirmed.
	Waiting int `json:"waiting"`
	// Peers is the number of other nodes in reach.
	Peers int `json:"peers"`
	// Voting says that the node has signed a vote on one of the latest blocks.
	Voting bool `json:"voting"`
	// Unconfirmed says that it votes and reaches a quorum, and yet its last trial command was not confirmed in time.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
	// Intact says that the archive has every block that this node has signed for. A recovery needs 2f+1 intact archives.
	Intact bool `json:"intact"`
	// Frozen is there while the node waits for an order to recover.
	Frozen *protocol.Frozen `json:"frozen,omitempty"`
	// Indexing says that it is building its index again. It may be Ready, but does not have all history.
	Indexing bool `json:"indexing,omitzero"`
	// Indexed is how far that has come.
	Indexed uint64 `json:"indexed,omitzero"`
	// HasRecent says that, though it is Indexing, it has the history of the last grant's lifetime.
	HasRecent bool `json:"has_recent,omitzero"`
	// Snapshot is there while it fetches one.
	Snapshot *Snapshot `json:"snapshot,omitempty"`
	// Lacking counts the blocks that it has skipped with a snapshot, and has yet to fetch.
	Lacking uint64 `json:"lacking_blocks,omitzero"`
	// Damaged says that it has found blocks of its archive damaged or deleted, and has yet to mend them.
	Damaged bool `json:"damaged,omitzero"`
	// LacksHandover says that it knows of a handover whose block is not in its archive.
	LacksHandover bool `json:"lacks_handover,omitzero"`
	// Syncs counts those applied since this node started, through any node.
	Syncs uint64 `json:"syncs"`
	// Spends counts all that the ledger has confirmed.
	Spends uint64 `json:"spends"`

	// These name the peers that it has no link to, that have not voted on the
	// latest blocks, and that it has caught lying in the last hour.
	Unreachable []string `json:"unreachable,omitempty"`
	Silent      []string `json:"silent,omitempty"`
	Liars       []string `json:"liars,omitempty"`
	// ClockSkew is how far its clock is ahead of the median of the committee's.
	ClockSkew protocol.Period `json:"clock_skew_ms"`
	// WebCertificate is nil if the node speaks no TLS to browsers.
	WebCertificate *WebCertificate `json:"web_certificate,omitempty"`
}

// A Snapshot is the ledger's state at a height, of whose bytes the node has some.
type Snapshot struct {
	Height uint64 `json:"height"`
	Have   int64  `json:"have_bytes"`
	Size   int64  `json:"bytes"`
}

// Serves reports whether the node does the whole sync of any device whose grant has not expired, with its news and the fates of its receipts.
func (h Health) Serves() bool { return h.State == Ready && (!h.Indexing || h.HasRecent) }

// HasAllHistory reports whether the node is Ready, and can answer any read.
func (h Health) HasAllHistory() bool { return h.State == Ready && !h.Indexing }

// IsWhole reports whether the node's archive has every block from the first to the last that it signed for, and is not about to skip any.
func (h Health) IsWhole() bool { return h.Intact && !h.Damaged && h.Snapshot == nil }

// A WebCertificate describes the one that a node shows to browsers.
type WebCertificate struct {
	Expires protocol.Time `json:"expires"` // 0 if it has none yet
	// Overdue says that it is missing, has BadFiles, or should have been renewed by now.
	Overdue bool `json:"overdue"`
	// BadFiles says that its files do not hold one that browsers would take. The node serves the last good one until it restarts.
	BadFiles bool `json:"bad_files,omitzero"`
}

// Problem says what is wrong with an overdue certificate.
func (c WebCertificate) Problem(now time.Time) string {
	switch end := c.Expires.Std(); {
	case c.Expires == 0 && c.BadFiles:
		return "cannot be read from its files, so no wallet can reach the node"
	case c.Expires == 0:
		return "has not been issued, so no wallet can reach the node"
	case now.After(end):
		return "expired on " + end.Format(time.DateOnly) + ", so no wallet can reach the node"
	case c.BadFiles:
		return "has faulty files, so no wallet could reach the node after a restart"
	default:
		return "expires on " + end.Format(time.DateOnly) + ", and has not been renewed"
	}
}

// ClockIsOff reports whether the skew is more than delays on the way could explain.
func (h Health) ClockIsOff() bool { return h.ClockSkew.Std().Abs() > 10*time.Second }
