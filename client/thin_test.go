package client_test

import (
	"slices"
	"testing"
	"time"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// readHistory reads a statement with the command line's patience.
func readHistory(t *testing.T, c *Client, m member) error {
	for _, err := range c.ReaderOf(m.Device).Statement(patiently(t), protocol.Query{Account: m.account(), Height: m.n.Height()}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// These nodes deflate nothing, as those of release 3.0.0 do not, so the first page is several times as long as was planned.
func TestHistoryThatIsNotDeflatedGetsThroughAThinLine(t *testing.T) {
	if knownbug.Shown(t, 3320, "the committee did not answer") {
		return
	}
	simulate(t, func(t *testing.T, n *network) {
		payer, c := n.withBacklog(600), n.radio(20, 300*ms, 0).client()
		fixture.Must(c.Sync(patiently(t), payer.Device, 0))
		if err := readHistory(t, c, payer); err != nil {
			t.Error(err)
		}
	})
}

func TestASlowHandshakeIsNotTakenForACrowd(t *testing.T) {
	if knownbug.Shown(t, 3321, "Cooperative busy") {
		return
	}
	simulate(t, func(t *testing.T, n *network) {
		var troubles []Trouble
		options := Options{Handshake: 900 * ms, Waiting: func(why Trouble) { troubles = append(troubles, why) }}
		fixture.Must(New(n.Founding, n.radio(20, 1400*ms, 0), options).Sync(patiently(t), n.withBacklog(25).Device, 0))
		if slices.Contains(troubles, Connecting) {
			t.Error(`the wallet would say "Cooperative busy"`)
		}
	})
}

func TestHistoryGetsThroughALineThatDropsWithoutAWord(t *testing.T) {
	if knownbug.Shown(t, 3322, "the committee did not answer") {
		return
	}
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(1500), n.radio(200, 20*ms, 4*time.Second)
		payer.sync()
		r.silently = true
		if err := readHistory(t, r.client(), payer); err != nil {
			t.Error(err)
		}
	})
}
