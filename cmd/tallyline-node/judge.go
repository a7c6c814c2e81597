package main

import (
	"fmt"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/api"
)

// judge draws the conclusions from what the nodes have said of themselves and of each other.
func (s *committeeStatus) judge(f int, now time.Time) {
	s.Warnings = []string{}
	var ready, behind, unconfirmed []string
	for i, n := range s.Nodes {
		if n.Problem == "" && n.Epoch < s.Epoch {
			behind = append(behind, n.Name)
		}
		if n.Unconfirmed {
			unconfirmed = append(unconfirmed, n.Name)
		}
		if s.naming(n.Name, func(h api.Health) []string { return h.Liars }) > f {
			s.Nodes[i].State = lying
		} else if n.Epoch < s.Epoch && (n.State == api.Ready || n.Voting) {
			s.Nodes[i].State, s.Nodes[i].Voting = earlier, false
		} else if n.State == api.Ready && s.naming(n.Name, func(h api.Health) []string { return h.Silent }) > f {
			s.Nodes[i].State = silent
		} else if n.State == api.Ready {
			ready = append(ready, n.Name)
		}
	}
	if len(behind) > f {
		s.warn(`%q do not know of the handover that began epoch %d. If that lasts, read "If a handover is lost" in the runbook.`, behind, s.Epoch)
	}
	if lacking := those(s.Nodes, func(n nodeStatus) bool { return n.LacksHandover }); len(lacking) > f {
		s.warn(`%d archives lack the block of the handover that began epoch %d. If that lasts, read "If a handover is lost" in the runbook.`, len(lacking), s.Epoch)
	}
	if len(unconfirmed) > 0 {
		s.warn("%q vote, but syncs through them are not confirmed in time. Look for slow disks, slow or broken links, and wrong clocks.", unconfirmed)
	}
	s.count(ready, f)
	for _, n := range s.Nodes {
		if len(n.Liars) > 0 {
			s.warn("%s says that it has caught %q lying.", n.Name, n.Liars)
		}
		if c := n.WebCertificate; c != nil && c.Overdue {
			s.warn("the web certificate of %s %s. Its log says why.", n.Name, c.Problem(now))
		}
		if n.ClockIsOff() {
			s.warn("the clock of %s is %s its peers'.", n.Name, offBy(n.ClockSkew.Std()))
		}
	}
	s.judgeWeb()
	s.judgeRebuilds()
	s.judgeTime(now)
}

// judgeWeb counts the web addresses that answer, and warns of the others.
func (s *committeeStatus) judgeWeb() {
	for _, n := range s.Nodes {
		if n.WebProblem == "" && n.Web != "" {
			s.WebAnswering++
		} else if n.WebProblem != "" && n.State != unreachable {
			s.warn("wallets cannot reach %s at %q: %q.", n.Name, n.Web, n.WebProblem)
		}
	}
	if s.hasWeb() && s.WebAnswering < s.Quorum && s.Spare >= 0 {
		s.warn("wallets and the console need %d web addresses that answer, and have %d.", s.Quorum, s.WebAnswering)
	}
}

// hasWeb reports whether the committee serves browsers at all.
func (s *committeeStatus) hasWeb() bool {
	return slices.ContainsFunc(s.Nodes, func(n nodeStatus) bool { return n.Web != "" })
}

// judgeRebuilds tells how far each node that is being rebuilt has come, and counts the whole archives.
func (s *committeeStatus) judgeRebuilds() {
	for _, n := range s.Nodes {
		meanwhile := "It does not yet serve every device's whole sync."
		if n.Serves() {
			meanwhile = "It serves whole syncs, and other nodes answer for older history."
		}
		switch {
		case n.Snapshot != nil:
			s.warn("%s is fetching the snapshot at block %d, and has %d of %d MB.", n.Name, n.Snapshot.Height, n.Snapshot.Have/1e6, n.Snapshot.Size/1e6)
		case n.Lacking > 0:
			s.warn("%s has yet to fetch %d of its %d blocks. %s", n.Name, n.Lacking, n.Applied, meanwhile)
		case n.Indexing:
			s.warn("%s is building its index again, and is at block %d of %d. %s", n.Name, n.Indexed, n.Applied, meanwhile)
		}
		if n.Damaged {
			s.warn("%s has damage in its archive, which its peers have yet to mend.", n.Name)
		}
		// Operators plan their work by what is to spare, so that waits for all history. The node still votes, so it cannot cost the quorum.
		if n.Indexing && s.Spare > 0 && n.State == api.Ready {
			s.Spare--
		}
	}
	s.Serving, s.AllHistory = len(those(s.Nodes, nodeStatus.Serves)), len(those(s.Nodes, nodeStatus.HasAllHistory))
	s.WholeArchives = len(those(s.Nodes, func(n nodeStatus) bool {
		return n.IsWhole() && n.State != lying && n.Epoch >= s.Epoch && !n.LacksHandover
	}))
	if s.WholeArchives <= s.Quorum && slices.ContainsFunc(s.Nodes, func(n nodeStatus) bool { return n.Lacking > 0 || n.Damaged || n.Snapshot != nil }) {
		s.warn("only %d archives are whole. Empty no other node until more are.", s.WholeArchives)
	}
}

// count sets Voting and Spare, and warns of broken links.
func (s *committeeStatus) count(readyNames []string, f int) {
	ready := those(s.Nodes, func(n nodeStatus) bool { return slices.Contains(readyNames, n.Name) })
	voters := those(s.Nodes, func(n nodeStatus) bool {
		return n.State == api.Ready || n.Voting && (n.State == api.NoQuorum || n.State == api.CatchingUp)
	})
	for _, n := range voters {
		var cutOff []string
		for _, other := range those(voters, n.misses) {
			cutOff = append(cutOff, other.Name)
		}
		if len(cutOff) > 0 {
			s.warn("%s cannot reach %q.", n.Name, cutOff)
		}
	}
	if len(ready) >= s.Quorum {
		// Only nodes that all reach each other are sure to confirm, and each broken pair may take one from those.
		s.Voting, s.Spare = len(ready), max(0, len(ready)-s.Quorum-brokenPairs(ready))
		return
	}
	s.Voting, s.Spare = len(voters), min(len(voters)-s.Quorum, -1)

	// A node that lacks only links is not ready, but still signs for those that it reaches.
	signers := those(voters, func(n nodeStatus) bool {
		return n.State == api.Ready ||
			!s.hasQuorumAmong(voters, n) && s.naming(n.Name, func(h api.Health) []string { return h.Silent }) <= f
	})
	answers := func(n nodeStatus) bool { return s.hasQuorumAmong(signers, n) }
	spreads := func(n nodeStatus) bool { return s.wakesQuorumAmong(signers, n) }
	if len(those(ready, answers)) > f && slices.ContainsFunc(signers, spreads) { // Up to f may only say that they are ready.
		s.Spare = 0
	}
}

// wakesQuorumAmong reports whether a quorum would begin a block for a node's commands. Each must get them from that
// node, and hear that a quorum has them. Otherwise syncs wait for a heartbeat, and may time out.
func (s *committeeStatus) wakesQuorumAmong(group []nodeStatus, sender nodeStatus) bool {
	holders := those(group, func(n nodeStatus) bool { return !sender.misses(n) })
	woken := those(holders, func(n nodeStatus) bool { return len(holders)-len(those(holders, n.misses)) >= s.Quorum })
	return len(woken) >= s.Quorum
}

// hasQuorumAmong reports whether a node calls a quorum of a group that it is in, and is called by one.
func (s *committeeStatus) hasQuorumAmong(group []nodeStatus, n nodeStatus) bool {
	missed := those(group, n.misses)
	missing := those(group, func(other nodeStatus) bool { return other.misses(n) })
	return len(group)-max(len(missed), len(missing)) >= s.Quorum
}

// brokenPairs counts the pairs of which one cannot call the other, or neither can.
func brokenPairs(group []nodeStatus) (count int) {
	for i, n := range group {
		count += len(those(group[:i], func(other nodeStatus) bool { return n.misses(other) || other.misses(n) }))
	}
	return count
}

func (s nodeStatus) misses(other nodeStatus) bool { return slices.Contains(s.Unreachable, other.Name) }

func those(nodes []nodeStatus, keep func(nodeStatus) bool) []nodeStatus {
	return slices.DeleteFunc(slices.Clone(nodes), func(n nodeStatus) bool { return !keep(n) })
}

// naming counts the nodes that have a name in one of their lists.
func (s *committeeStatus) naming(name string, list func(api.Health) []string) (count int) {
	for _, n := range s.Nodes {
		if slices.Contains(list(n.Health), name) {
			count++
		}
	}
	return count
}

func (s *committeeStatus) judgeTime(now time.Time) {
	if s.Spare < 0 {
		return // the last block may be old
	}
	newest := s.Nodes[0].Time
	for _, n := range s.Nodes {
		newest = max(newest, n.Time)
	}
	if lead := newest.Std().Sub(now); lead.Abs() > 2*time.Minute {
		s.warn("the ledger's time is %s this machine's clock.", offBy(lead))
	}
}

func (s *committeeStatus) warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
}

func offBy(lead time.Duration) string {
	amount := lead.Abs().Round(time.Second).String()
	if days := lead.Abs().Hours() / 24; days >= 2 {
		amount = fmt.Sprintf("%.0f days", days)
	}
	if lead < 0 {
		return amount + " behind"
	}
	return amount + " ahead of"
}
