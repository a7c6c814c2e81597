package local

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func marked(first int) bool {
	listener, err := net.Listen("tcp", loopback(first+portBlock-1))
	if err == nil {
		listener.Close()
	}
	return err != nil
}

// The block is one that ReservePorts never picks, so that no other test can mark it.
func TestACommitteeKeepsItsPortsWhileItsNodesAreDownHoweverItCameByThem(t *testing.T) {
	spec := Spec{Dir: t.TempDir(), Nodes: 4, Port: 6000}
	for checkFree(spec.Port, portBlock) != nil {
		spec.Port += portBlock
	}
	created, err := Create(spec)
	require.NoError(t, err)
	require.True(t, marked(spec.Port), "a block that was chosen by hand can be picked")
	created.Close()
	require.False(t, marked(spec.Port))

	opened, err := Open(spec.Dir, "")
	require.NoError(t, err)
	defer opened.Close()
	require.True(t, marked(spec.Port), "the block of a committee that was opened again can be picked")
}

func TestCallersAtOnceGetDifferentBlocks(t *testing.T) {
	var all sync.WaitGroup
	var taken sync.Map
	for range 8 {
		all.Go(func() {
			first, release, err := ReservePorts()
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(release)
			if _, twice := taken.LoadOrStore(first, true); twice {
				t.Errorf("two callers have the ports from %d", first)
			}
		})
	}
	all.Wait()
}
