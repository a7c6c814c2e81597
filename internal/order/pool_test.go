package order

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/disk"
	"ferrowmere.coop/tallyline/internal/peer"
)

func memoryWindow(t *testing.T, fsys disk.FS) *window {
	t.Helper()
	if err := disk.MakeFolder(fsys, "/chain"); err != nil {
		t.Fatal(err)
	}
	w, err := openWindow(fsys, "/chain", smallWindow)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func bundleOf(commands, size int) *bundle {
	b, _ := newBundle(slices.Repeat([][]byte{make([]byte, size)}, commands))
	return b
}

func TestAFloodFillsOnlyItsOwnQueueAndCrowdsNobodyOut(t *testing.T) {
	for name, junk := range map[string]func() *bundle{
		"large bundles":  func() *bundle { return bundleOf(2, maxBundle.bytes/2) },
		"many commands":  func() *bundle { return bundleOf(maxBundle.commands, 1) },
		"little bundles": func() *bundle { return bundleOf(0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			w, honest, liars := memoryWindow(t, vfs.NewMem()), peer.ID{0}, []peer.ID{{1}, {2}}
			p := newPool(w, append(liars, honest))
			flood := 0
			for sent := (load{}); sent.within(maxQueued.plus(maxQueued)); flood += len(liars) {
				for _, liar := range liars {
					p.offer(liar, junk())
				}
				sent = sent.plus(junk().load())
			}
			if len(w.bundles) > flood/2 {
				t.Errorf("%d of %d bundles were stored", len(w.bundles), flood)
			}
			var wanted []digest
			for range 100 {
				b := bundleOf(10, 2000)
				p.offer(liars[0], b) // A liar that passes it on first must not bury it in its own queue.
				p.offer(honest, b)
				wanted = append(wanted, b.digest)
			}
			chosen := p.choose(1)
			if left := slices.DeleteFunc(wanted, func(d digest) bool { return slices.Contains(chosen, d) }); len(left) > 0 {
				t.Errorf("%d honest bundles were left out", len(left))
			}
			if total := w.loadOf(chosen); !total.within(maxBlock) {
				t.Errorf("the block holds %+v", total)
			}
		})
	}
}
