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
	var ready, behind []string
	for i, n := range s.Nodes {
		if n.Problem == "" && n.Epoch < s.Epoch {
			behind = append(behind, n.Name)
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
	s.Voting, s.Spare = len(ready), len(ready)-s.Quorum
	if s.Spare < 0 { // With no quorum, count every node that votes, to show how many are missing.
		for _, n := range s.Nodes {
			if n.Voting && (n.State == api.NoQuorum || n.State == api.CatchingUp) {
				s.Voting++
			}
		}
		s.Spare = min(s.Voting-s.Quorum, -1)
	}
	for _, n := range s.Nodes {
		if len(n.Liars) > 0 {
			s.warn("%s says that it has caught %q lying.", n.Name, n.Liars)
		}
		if n.ClockIsOff() {
			s.warn("the clock of %s is %s its peers'.", n.Name, offBy(n.ClockSkew.Std()))
		}
		// If its other peers were the ones to stop, this node would be left without a quorum.
		cutOff := slices.DeleteFunc(slices.Clone(ready), func(name string) bool { return !slices.Contains(n.Unreachable, name) })
		if n.State == api.Ready && len(cutOff) > 0 {
			s.warn("%s cannot reach %q.", n.Name, cutOff)
			s.Spare = min(s.Spare, max(0, s.Voting-s.Quorum-len(cutOff)))
		}
	}
	for _, n := range s.Nodes {
		if n.Indexing {
			s.warn("%s is building its index again, and gives no statements or news until it has.", n.Name)
			if s.Spare > 0 && n.State == api.Ready { // It still votes, so it cannot cost the quorum.
				s.Spare--
			}
		}
	}
	s.judgeTime(now)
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
