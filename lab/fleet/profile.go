package fleet

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// profileEvery is how long each profile of a worker covers.
const profileEvery = 5 * time.Second

// keepProfiles writes one profile of the CPU and of the heap after another until ctx ends, each named for the time at which it began.
func keepProfiles(ctx context.Context, dir string) (err error) {
	for err = os.MkdirAll(dir, 0o755); err == nil && ctx.Err() == nil; {
		var cpu, heap bytes.Buffer
		name := filepath.Join(dir, time.Now().Format("worker-150405"))
		if err := pprof.StartCPUProfile(&cpu); err != nil {
			return err
		}
		_ = throttle.Sleep(ctx, profileEvery) // the last is shorter
		pprof.StopCPUProfile()
		err = errors.Join(pprof.WriteHeapProfile(&heap), os.WriteFile(name+".cpu", cpu.Bytes(), 0o644), os.WriteFile(name+".heap", heap.Bytes(), 0o644))
	}
	return err
}

func startProfiles(dir string) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- keepProfiles(ctx, dir) }()
	return func() error {
		cancel()
		return <-ended
	}
}
