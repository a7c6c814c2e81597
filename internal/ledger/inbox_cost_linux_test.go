package ledger_test

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	p "ferrowmere.coop/tallyline/protocol"
)

// The applying thread's own CPU time, which a busy machine does not stretch much.
func TestAProposeCostsNoMoreForAFullInbox(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cpu := func() time.Duration {
		var r syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_THREAD, &r)
		return time.Duration(r.Utime.Nano())
	}
	w, a := newWorld(t), p.Action{Kind: p.SetLimits}
	for i := range 3800 {
		a.Limits = append(a.Limits, p.NewLimit{Account: p.AccountID(i%100 + 1)})
	}
	raw := signed(p.NewOrder(a, w.now.Add(oneDay)), coop.Stewards[2])
	var block [][]byte
	for i := range 512 {
		block = append(block, w.lonePropose(raw, p.ShortHash{1, byte(i), byte(i >> 8)}))
	}
	v := verify(t, block)
	w.Apply(1, w.now, v)
	block = nil
	for range 20 {
		block = append(block, w.lonePropose(raw, p.ShortHash{}))
	}
	v = verify(t, block)
	start := cpu()
	w.Apply(2, w.now, v)
	if each := (cpu() - start) / 20; each > 5*time.Millisecond {
		t.Fatalf("each propose of %d bytes takes %v of the applying thread's CPU", len(block[0]), each)
	}
}
