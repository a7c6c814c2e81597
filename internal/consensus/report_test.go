package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
)

// withPeerAt makes a run whose one peer is so far away. Before each report, that peer calls hold.
func withPeerAt(t *testing.T, oneWay time.Duration, hold func(context.Context) error) (*run, peer.ID) {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still on its way
	network := &slownet.Network{OneWay: func(_, _ string) time.Duration { return oneWay }}
	own := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("own"), Network: network.Host("own")}))
	t.Cleanup(own.Close)
	other := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("other"), Network: network.Host("other")}))
	t.Cleanup(other.Close)
	addresses := map[peer.ID]string{own.Self(): "own", other.Self(): "other"}
	own.SetPeers(addresses)
	other.SetPeers(addresses)
	other.Serve(ReportTopic, func(ctx context.Context, _ peer.ID, _ []byte) ([]byte, error) {
		return comet.Report{}.Encode(), hold(ctx)
	})

	r := &run{Config: Config{Mesh: own}, blocks: fixture.Must(comet.OpenLog(disk.OS, t.TempDir(), blocklog.DefaultLimits))}
	t.Cleanup(func() { r.blocks.Close() })
	return r, other.Self()
}

// A node votes only once 2f peers have reported, after each restart and each change of committee.
func TestAStartingNodeGetsAReportOverASlowPath(t *testing.T) {
	for _, oneWay := range []time.Duration{2600 * time.Millisecond, 4500 * time.Millisecond, 8 * time.Second} {
		t.Run(oneWay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, other := withPeerAt(t, oneWay, context.Context.Err)
				for range 3 {
					if report, _ := r.ask(t.Context(), other, 0); report != nil {
						return
					}
				}
				t.Error("no report came")
			})
		})
	}
}

func TestAStartingNodeAsksAgainWhileItsFirstCallStillWaits(t *testing.T) {
	for name, c := range map[string]struct {
		first        time.Duration // for which the peer holds the first call
		later        error         // its answer to the others
		waits, takes time.Duration
	}{
		"the first is lost":                      {first: time.Hour, waits: callAgainAfter},
		"the first is slow, and the others fail": {first: time.Minute, later: context.Canceled, waits: time.Minute, takes: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var called atomic.Bool
				r, other := withPeerAt(t, 0, func(ctx context.Context) error {
					if called.Swap(true) {
						return c.later
					}
					return throttle.Sleep(ctx, c.first)
				})
				began := time.Now()
				report, took := r.ask(t.Context(), other, 0)
				require.NotNil(t, report)
				require.Equal(t, c.waits, time.Since(began).Round(time.Second))
				require.Equal(t, c.takes, took.Round(time.Second), "a lost call must not pass for a slow network")
			})
		})
	}
}
