package main

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
		"one builds its index":        {func(n []nodeStatus) { n[0].Indexing = true }, 1, "a is building its index"},
		"one has only recent history": {func(n []nodeStatus) { n[0].Indexing, n[0].HasRecent = true, true }, 1, "It serves whole syncs"},
		"one fetches a snapshot": {func(n []nodeStatus) {
			n[0].State, n[0].Snapshot = api.CatchingUp, &api.Snapshot{Height: 7, Have: 20e6, Size: 90e6}
		}, 1, "has 20 of 90 MB"},
		"two fetch their history": {func(n []nodeStatus) {
			for i := range n {
				if n[i].Intact = i >= 2; i < 2 {
					n[i].Indexing, n[i].Lacking = true, 1
				}
			}
		}, 0, "only 5 archives are whole"},
		"two have damage": {func(n []nodeStatus) {
			for i := range n {
				n[i].Intact, n[i].Damaged = true, i < 2
			}
		}, 2, "only 5 archives are whole"},
		"a web address is dead": {func(n []nodeStatus) {
			for i := range n {
				n[i].Web = "https://" + n[i].Name
			}
			n[1].WebProblem = "refused"
		}, 2, `wallets cannot reach b at "https://b"`},
		"too few have web addresses": {func(n []nodeStatus) { n[0].Web = "https://a" }, 2, "need 5 web addresses that answer, and have 1"},
		"all lack a handover": {func(n []nodeStatus) {
			for i := range n {
				n[i].LacksHandover = true
			}
		}, 2, "If a handover is lost"},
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

// linked is what seven honest nodes say of a ledger that is confirming. "ae" in cuts means that a cannot call e.
func linked(cuts, down string, now time.Time) committeeStatus {
	const names = "abcdefg"
	calls := func(from, to rune) bool {
		return !strings.ContainsAny(down, string([]rune{from, to})) && !slices.Contains(strings.Fields(cuts), string([]rune{from, to}))
	}
	s := committeeStatus{Quorum: 5}
	for _, name := range names {
		n, callers := nodeStatus{Name: string(name), Health: api.Health{State: api.Ready, Voting: true}, Time: protocol.TimeOf(now)}, 0
		for _, other := range names {
			if !calls(name, other) {
				n.Unreachable = append(n.Unreachable, string(other))
			}
			if calls(other, name) {
				callers++
			}
		}
		if strings.ContainsRune(down, name) {
			n.Health = api.Health{State: unreachable}
		} else if callers < s.Quorum || len(names)-len(n.Unreachable) < s.Quorum {
			n.State = api.NoQuorum
		}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

func TestAQuorumCountsNodesThatVoteAndLackOnlyLinks(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		cuts, down string
		say        func(n []nodeStatus)
		spare      int
	}{
		"two cannot be called by two":     {"ae be cf df", "", nil, 0},
		"and a third is down":             {"ae be cf df", "g", nil, 0},
		"and they have only just noticed": {"ae be cf df", "g", func(n []nodeStatus) { n[4].State, n[5].State = api.CatchingUp, api.CatchingUp }, 0},
		"and they do not vote":            {"ae be cf df", "g", func(n []nodeStatus) { n[4].Voting, n[5].Voting = false, false }, -1},
		"and they only say that they do": {"ae be cf df", "g", func(n []nodeStatus) {
			for i := range 3 {
				n[i].Silent = []string{"e", "f"}
			}
		}, -1},
		"three pairs are apart":           {"ab ba cd dc ef fe", "", nil, 0},
		"only one is ready":               {"ab cd", "fg", nil, -1},
		"five are up, and two are apart":  {"ab ba", "fg", nil, -1},
		"the fifth is cut off altogether": {"ea eb ec ed ae be ce de", "g", func(n []nodeStatus) { n[5].State, n[5].Voting = api.CatchingUp, false }, -1},
		"three are down":                  {"", "efg", nil, -1},
		"two say ready as five are stuck": {"", "", func(n []nodeStatus) {
			for i := range 5 {
				n[i].State = api.NoQuorum
			}
		}, -1},
	} {
		s := linked(c.cuts, c.down, now)
		if c.say != nil {
			c.say(s.Nodes)
		}
		s.judge(2, now)
		assert.Equal(t, c.spare, s.Spare, name)
	}
	s := linked("ae be cf df", "g", now)
	s.judge(2, now)
	assert.Equal(t, 6, s.Voting)
	assert.Contains(t, s.Warnings, `a cannot reach ["e"].`)
}

// It tries every set of up to three broken links.
func TestWhicheverSpareNodesStopFiveAreLeftThatReachEachOther(t *testing.T) {
	links, now := []string{""}, time.Now()
	for _, from := range "abcdefg" {
		for _, to := range strings.ReplaceAll("abcdefg", string(from), "") {
			links = append(links, string([]rune{from, to}))
		}
	}
	for i := range links {
		for j := range i + 1 {
			for k := range j + 1 {
				cuts := strings.Fields(links[i] + " " + links[j] + " " + links[k])
				s := linked(strings.Join(cuts, " "), "", now)
				s.judge(2, now)
				require.GreaterOrEqual(t, s.Spare, 0, cuts)
				for down := range uint(1 << 7) {
					if s.Spare > 0 && bits.OnesCount(down) == s.Spare {
						require.True(t, fiveReachEachOther(cuts, down), "%d to spare with %v, and %07b stop", s.Spare, cuts, down)
					}
				}
			}
		}
	}
}

func fiveReachEachOther(cuts []string, down uint) bool {
	for five := range uint(1 << 7) {
		inside := func(cut string) bool { return five>>(cut[0]-'a')&(five>>(cut[1]-'a'))&1 == 1 }
		if bits.OnesCount(five) == 5 && five&down == 0 && !slices.ContainsFunc(cuts, inside) {
			return true
		}
	}
	return false
}

func TestServingSyncsIsCountedApartFromHavingAllHistory(t *testing.T) {
	s := committeeStatus{Nodes: []nodeStatus{
		{Health: api.Health{State: api.Ready}},
		{Health: api.Health{State: api.Ready, Indexing: true, HasRecent: true}},
		{Health: api.Health{State: api.Ready, Indexing: true}},
		{Health: api.Health{State: api.CatchingUp}},
	}}
	s.judgeRebuilds()
	require.Equal(t, []int{2, 1}, []int{s.Serving, s.AllHistory})
}
