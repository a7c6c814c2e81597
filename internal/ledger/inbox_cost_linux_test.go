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

// One block of one steward's commands. Applying it waits for nothing, so on an idle machine its thread's CPU is all the time that it takes.
func TestLong_OneStewardCannotStallABlock(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	work := func() (cpu time.Duration, allocated uint64) {
		var r syscall.Rusage
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		equal(t, syscall.Getrusage(syscall.RUSAGE_THREAD, &r), nil)
		return time.Duration(r.Utime.Nano() + r.Stime.Nano()), m.TotalAlloc
	}
	w := newWorld(t)
	a := p.Action{Kind: p.SetLimits}
	for i := range 2600 {
		a.Limits = append(a.Limits, p.NewLimit{Account: p.AccountID(i + 1)})
	}
	raw := signed(p.NewOrder(a, w.now.Add(oneDay)), coop.Stewards[2])
	var block [][]byte
	for i := range 512 {
		block = append(block, w.lonePropose(raw, p.ShortHash{1, byte(i), byte(i >> 8)}))
	}
	w.Apply(1, w.now, verify(t, block))
	block = nil
	for size := 0; size < p.MaxBlockBytes-20000; size += len(block[0]) {
		block = append(block, w.lonePropose(raw, p.ShortHash{}))
	}
	v := verify(t, block)
	cpuBefore, allocatedBefore := work()
	r := w.Apply(2, w.now, v)
	cpu, allocated := work()
	cpu, allocated = cpu-cpuBefore, allocated-allocatedBefore
	t.Logf("a block of %d proposes of %d bytes (last result %q) took %v of CPU, and allocated %d bytes", len(block), len(block[0]), r.Results[len(block)-1].Code, cpu, allocated)
	if cpu > 2*time.Second || allocated > 8*p.MaxBlockBytes {
		t.Fatal("that is too much")
	}
}
