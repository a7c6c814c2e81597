package consensus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
)

// A node votes only once 2f peers have reported, after each restart and each change of committee.
func TestAStartingNodeGetsAReportOverASlowPath(t *testing.T) {
	for _, oneWay := range []time.Duration{2600 * time.Millisecond, 4500 * time.Millisecond} {
		t.Run(oneWay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for what is still on its way
				network := &slownet.Network{OneWay: func(_, _ string) time.Duration { return oneWay }}
				own := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("own"), Network: network.Host("own")}))
				defer own.Close()
				other := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("other"), Network: network.Host("other")}))
				defer other.Close()
				addresses := map[peer.ID]string{own.Self(): "own", other.Self(): "other"}
				own.SetPeers(addresses)
				other.SetPeers(addresses)
				other.Serve(ReportTopic, func(context.Context, peer.ID, []byte) ([]byte, error) { return comet.Report{}.Encode(), nil })

				r := &run{Config: Config{Mesh: own}, blocks: fixture.Must(comet.OpenLog(disk.OS, t.TempDir(), blocklog.DefaultLimits))}
				defer r.blocks.Close()
				for range 3 {
					if r.ask(t.Context(), other.Self(), 0) != nil {
						return
					}
				}
				t.Error("no report came")
			})
		})
	}
}
