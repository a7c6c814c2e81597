package console

import (
	"strconv"
	"testing"

	"ferrowmere.coop/tallyline/protocol"
)

func beat(at protocol.Time, syncs ...uint64) Beat {
	b := Beat{At: at}
	for i, n := range syncs {
		b.Nodes = append(b.Nodes, Reading{Name: strconv.Itoa(i), State: Ready, Syncs: n})
	}
	return b
}

func TestTwoLiarsCannotMoveTheRateOfSyncs(t *testing.T) {
	before := beat(0, 10, 10, 10, 10, 10, 10, 10)
	for _, lie := range []uint64{0, 10, 1e9} {
		if rate := syncRate(before, beat(30_000, lie, lie, 15, 15, 15, 15, 15), 5); rate == nil || *rate != 10 {
			t.Errorf("with a lie of %d, the rate is %v", lie, rate)
		}
	}
	if rate := syncRate(before, beat(30_000, 1e9, 1e9, 15, 0, 0, 0, 0), 5); rate != nil {
		t.Errorf("two liars among three nodes gave a rate of %v", *rate)
	}
}

func TestNodeWithAnOldCertificateIsBehindWhateverItSays(t *testing.T) {
	nodes := []Reading{{State: Ready, Time: 100_000}, {State: Ready, Time: 90_000}, {State: Ready, Time: 60_000}}
	if markBehind(nodes); nodes[1].State != Ready || nodes[2].State != Behind {
		t.Errorf("got %v", nodes)
	}
}
