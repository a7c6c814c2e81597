package api

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A crowd is a listener at which somebody is always waiting.
type crowd struct{ net.Listener }

func (crowd) Accept() (net.Conn, error) { return nil, nil }

func TestCallersAreLetInAGapApart(t *testing.T) {
	for _, perSecond := range []int{16, 500, 32000} {
		synctest.Test(t, func(t *testing.T) {
			listener := &pacedListener{Listener: crowd{}, gap: func() time.Duration { return time.Second / time.Duration(perSecond) }}
			admitted := 0
			for start := time.Now(); time.Since(start) < time.Second && admitted < 2*perSecond; admitted++ {
				_, _ = listener.Accept()
			}
			if admitted < perSecond || admitted > 2+perSecond*105/100 {
				t.Errorf("%d were let in in a second; want %d", admitted, perSecond)
			}
		})
	}
}
