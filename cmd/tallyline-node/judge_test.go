package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

func TestNodesAreSpareOnlyIfAnyOfThemCouldStop(t *testing.T) {
	g := []string{"g"}
	for name, c := range map[string]struct {
		say     func(n []nodeStatus)
		spare   int
		warning string
	}{
		"all is well":       {func([]nodeStatus) {}, 2, ""},
		"one does not vote": {func(n []nodeStatus) { n[0].State = api.CatchingUp }, 1, ""},
		"all vote in vain": {func(n []nodeStatus) {
			for i := range n {
				n[i].State, n[i].Voting = api.NoQuorum, true
			}
		}, -1, ""},
		"one builds its index": {func(n []nodeStatus) { n[0].Indexing = true }, 1, "a is building its index"},
		"all build their index": {func(n []nodeStatus) {
			for i := range n {
				n[i].Indexing = true
			}
		}, 0, "g is building its index"},
		"one is down":         {func(n []nodeStatus) { n[6].State, n[0].Unreachable = unreachable, g }, 1, ""},
		"a link is down":      {func(n []nodeStatus) { n[0].Unreachable = g }, 1, `a cannot reach ["g"]`},
		"two slander a third": {func(n []nodeStatus) { n[0].Liars, n[1].Liars = g, g }, 2, `b says that it has caught ["g"]`},
		"three catch a liar":  {func(n []nodeStatus) { n[0].Liars, n[1].Liars, n[2].Liars = g, g, g }, 1, "lying"},
		"two call it silent":  {func(n []nodeStatus) { n[0].Silent, n[1].Silent = g, g }, 2, ""},
		"one says it votes":   {func(n []nodeStatus) { n[0].Silent, n[1].Silent, n[2].Silent = g, g, g }, 1, ""},
		"a clock is slow":     {func(n []nodeStatus) { n[1].ClockSkew = -60_000 }, 2, "b is 1m0s behind its peers'"},
		"the ledger is ahead": {func(n []nodeStatus) { n[1].Time += 365 * 24 * 3600_000 }, 2, "365 days ahead of this machine's"},
	} {
		now, s := time.Now(), committeeStatus{Quorum: 5}
		for _, letter := range "abcdefg" {
			s.Nodes = append(s.Nodes, nodeStatus{Name: string(letter), Health: api.Health{State: api.Ready}, Time: protocol.TimeOf(now)})
		}
		c.say(s.Nodes)
		s.judge(2, now)
		require.Equal(t, c.spare, s.Spare, name)
		require.Contains(t, strings.Join(s.Warnings, " "), c.warning, name)
		require.Equal(t, c.warning == "", len(s.Warnings) == 0, name)
	}
}
