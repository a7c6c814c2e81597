package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHandshakeThatWaitedForSignalDoesNotUndoWhatACutHasTaught(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l line
		l.shook(100*time.Millisecond, 0)
		l.cut(40_000, time.Second)
		l.shook(7*time.Second, 0)
		l.shook(100*time.Millisecond, 0)
		require.Equal(t, 20_000, l.step)
	})
}
