package tempo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

func TestTheLimitsFitEachOtherAndTheCommitteeAtAnyTempo(t *testing.T) {
	times := []time.Duration{0, 30 * ms, 50 * ms, 100 * ms, 300 * ms, 1000 * ms, 2000 * ms}
	for _, trip := range times {
		for _, flush := range times {
			for _, busy := range []int{0, 100, 4096} {
				checkRelations(t, For(Measures{Trip: trip, Flush: flush, Busy: busy}))
			}
		}
	}
}

func checkRelations(t *testing.T, l Limits) {
	step := l.Flush + l.Trip/2
	block := max(2*step+l.Trip/2, l.Block)
	spread := l.Trip + 2*l.Batch
	certify := 3*l.Flush + l.Trip/2
	confirm := spread + 2*block + certify
	for why, pair := range map[string][2]time.Duration{
		"a proposer may be a step behind its voters":              {step, l.Prompt},
		"a tardy proposer is skipped though it wastes no turn":    {l.Prompt, l.Proposal},
		"a proposal that has to be passed on is still in time":    {l.Mend + l.Trip/2, l.Proposal},
		"a peer that takes its steps is sent no gossip":           {max(step, l.Block), l.Mend},
		"a missing bundle can be fetched before the vote":         {2 * l.Trip, l.Bundles},
		"a proposer is skipped for more than a lap":               {7 * block, l.Skip},
		"distance alone shrinks no window":                        {spread, l.Spread},
		"no copy is sent of a command that is on its way":         {2 * block, l.LeaveToPeer},
		"a copy is sent while its caller still waits":             {l.LeaveToPeer + confirm, l.Submit},
		"nobody is refused because one bundle is late":            {2 * l.Spread, l.Outbox},
		"a lane is not emptied while blocks are coming":           {3 * block, l.StuckLane},
		"no vote is repeated before its answers can have come":    {l.Trip, l.Remind},
		"a lost vote is repeated before blocks are held back":     {l.Remind + l.Trip, l.Lead},
		"a certificate that is on time holds back no block":       {certify, l.Lead},
		"a slower node is waited for":                             {l.Lead, l.LeadPatience},
		"the slack, with the usual second, covers a confirmation": {confirm, time.Second + l.Slack},
		"a caller outwaits two confirmations":                     {2 * confirm, l.Submit},
	} {
		assert.Less(t, pair[0], pair[1], "%s, at %+v", why, l.Measures)
	}
}

func TestOneStallChangesNoLimitAndALastingOneDoesUntilItEnds(t *testing.T) {
	for _, measure := range []func(*Meter, time.Duration){(*Meter).Flushed, (*Meter).Stepped} {
		var m Meter
		measure(&m, time.Hour)
		require.Equal(t, Least, *m.Limits())
		for range 5 {
			measure(&m, time.Hour)
		}
		require.Equal(t, LongestSubmit, m.Limits().Submit)
		require.Less(t, m.Limits().Proposal, LongestSubmit)
		for range 3 {
			measure(&m, 0)
		}
		require.Equal(t, Least, *m.Limits())
	}
}
