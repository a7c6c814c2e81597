package browsertest

import (
	"syscall"
	"time"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"
)

// Slowed runs act while the browser's pages get only one part in so many of the time. It stops and
// continues the renderers' whole processes, since DevTools' own throttle leaves workers at full speed.
func (b *Browser) Slowed(times int, act func()) {
	b.t.Helper()
	processes, err := proto.SystemInfoGetProcessInfo{}.Call(b.remote)
	require.NoError(b.t, err)
	signal := func(signal syscall.Signal) {
		for _, process := range processes.ProcessInfo {
			if process.Type == "renderer" {
				syscall.Kill(process.ID, signal)
			}
		}
	}
	done := make(chan struct{})
	go func() {
		for times > 1 {
			start := time.Now()
			select {
			case <-done:
				return
			case <-time.After(2 * time.Millisecond):
			}
			signal(syscall.SIGSTOP)
			time.Sleep(time.Duration(times-1) * time.Since(start))
			signal(syscall.SIGCONT)
		}
	}()
	defer close(done)
	act()
}
