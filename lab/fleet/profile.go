package fleet

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// profileEvery is how long each profile of a worker covers.
const profileEvery = 10 * time.Second

// keepProfiles writes one profile of the CPU and of the heap after another, each named for the time at which it began.
func keepProfiles(dir string) (err error) {
	for err = os.MkdirAll(dir, 0o755); err == nil; {
		var cpu, heap bytes.Buffer
		name := filepath.Join(dir, time.Now().Format("worker-150405"))
		if err := pprof.StartCPUProfile(&cpu); err != nil {
			return err
		}
		time.Sleep(profileEvery)
		pprof.StopCPUProfile()
		err = errors.Join(pprof.WriteHeapProfile(&heap), os.WriteFile(name+".cpu", cpu.Bytes(), 0o644), os.WriteFile(name+".heap", heap.Bytes(), 0o644))
	}
	return err
}
