package sim

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"time"
	"weak"

	"ferrowmere.coop/tallyline/internal/peer"
)

// What a node may use, whatever the liars do. A run is too short to fill a real disk, so these are two to four times the
// most that was seen in some hundreds of seeds, and far below the real bounds. The engine has a file for every two blocks.
// The heap has less slack: when two liars fill their lanes, it comes within a tenth of its limit.
const (
	mostEngineFiles = 70
	mostDiskBytes   = 96 << 20
	mostHeapBytes   = 32 << 20
	mostGoroutines  = 800
	mostLinks       = 400
)

// collectEvery is the time between two runs of the garbage collector.
const collectEvery = 10 * time.Second

// A trace follows a link without keeping it in memory. Links are counted, since a leak of them would take long to show in bytes.
type trace struct {
	link   weak.Pointer[peer.Link]
	opened time.Time
}

// linksKept counts the links that were still in memory after the last collection.
func (m *machine) linksKept() int {
	m.links = those(m.links, func(t trace) bool { return t.link.Value() != nil })
	return len(those(m.links, func(t trace) bool { return time.Since(t.opened) > collectEvery }))
}

// watchBounds fails the run if disks or memory grow too large.
func (w *world) watchBounds() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	mostCopied := 0
	for pause(w.ctx, time.Second) {
		copied := 0
		for _, m := range w.machines {
			if copied += m.drive.size(); m.process != nil && !m.liar {
				_, bytes := usage(m.home.DataDir())
				files, _ := usage(m.home.EngineDir())
				w.bound(m.name+" has %d bytes on disk", bytes, mostDiskBytes)
				w.bound(m.name+" has %d files in its engine's folder", files, mostEngineFiles)
				w.bound(m.name+" has %d links in memory", m.linksKept(), mostLinks)
			}
		}
		// All nodes share one heap, which also holds the simulation's copy of each disk. It was measured at the last collection.
		metrics.Read(heap)
		mostCopied = max(mostCopied, copied)
		w.bound("the nodes have %d bytes each in memory", (int(heap[0].Value.Uint64())-mostCopied)/len(w.machines), mostHeapBytes)
		w.bound("the nodes have %d goroutines each", runtime.NumGoroutine()/len(w.machines), mostGoroutines)
	}
}

func (w *world) bound(what string, used, most int) {
	if used > most {
		w.fail(fmt.Errorf("bloat: "+what, used))
	}
}

func usage(dir string) (files, bytes int) {
	check(filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files, bytes = files+1, bytes+int(must(entry.Info()).Size())
		}
		return nil // A wiped node has no such folder.
	}))
	return files, bytes
}
