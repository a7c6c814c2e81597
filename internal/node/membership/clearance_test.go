package membership

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func nearby() time.Duration { return 100 * time.Millisecond }

// gatherWhileOneIsDown has node 0 of seven gather clearances. Node 1 is down for a while, and the others clear the change, except as rest says.
func gatherWhileOneIsDown(down time.Duration, rest func(ctx context.Context, node int, v *verdict)) (took time.Duration, err error) {
	present, began := fixture.Committee(0, 7), time.Now()
	_, err = gatherClearances(context.Background(), present, present.Nodes[0].Key, nearby, func(ctx context.Context, node protocol.Node) (verdict, bool) {
		v, i := verdict{from: node, clearance: new(protocol.Clearance)}, present.Index(node.Key)
		if i == 1 && time.Since(began) < down {
			return verdict{from: node}, false
		}
		rest(ctx, i, &v)
		return v, ctx.Err() == nil
	})
	return time.Since(began), err
}

func twoAreSilent(ctx context.Context, node int, v *verdict) {
	if node >= 5 {
		<-ctx.Done()
		v.clearance = nil
	}
}

func TestANodeThatRestartsIsAskedAgainForItsClearanceWhileLiarsAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took, err := gatherWhileOneIsDown(2*time.Second, twoAreSilent)
		require.NoError(t, err)
		require.Less(t, took, 3*time.Second)

		took, err = gatherWhileOneIsDown(time.Hour, twoAreSilent)
		require.ErrorContains(t, err, "only 4 of its nodes have cleared")
		require.Equal(t, clearanceTimeout, took)
	})
}

func TestANodeThatIsDownDelaysNoRefusalOfAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took, err := gatherWhileOneIsDown(time.Hour, func(_ context.Context, node int, v *verdict) {
			if node >= 5 {
				v.clearance, v.refusal = nil, protocol.NodeNotReady.Err()
			}
		})
		require.Equal(t, protocol.NotCleared, protocol.CodeOf(err))
		require.Zero(t, took)
	})
}

func TestANodeThatRestartsIsProbedForAsLongAsLiarsAreWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probeWhileOneIsDown := func(down time.Duration, liarsHang bool) (time.Duration, error) {
			present, began := fixture.Committee(0, 7), time.Now()
			err := probeEach(t.Context(), present, present, make([]fitness, 7), nearby, func(ctx context.Context, node protocol.Node) fitness {
				i := present.Index(node.Key)
				if i >= 5 && liarsHang {
					<-ctx.Done()
				}
				if i >= 5 || i == 1 && time.Since(began) < down {
					return unreachable
				}
				return fit
			})
			return time.Since(began), err
		}
		took, err := probeWhileOneIsDown(probeFor+time.Second, true)
		require.NoError(t, err)
		require.Less(t, took, probeFor+2*time.Second)

		took, err = probeWhileOneIsDown(time.Hour, false)
		require.Equal(t, protocol.NodeNotReady, protocol.CodeOf(err))
		require.Less(t, took, probeFor+time.Second)
	})
}
