package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A fault strikes at once, and returns when it has been undone.
type fault struct {
	name   string
	strike func(*world, *rand.Rand)
	most   int // times in one run
}

var faults = []fault{
	{"partition", (*world).partition, 4},
	{"storm", (*world).storm, 2},
	{"clock", (*world).missetClock, 3},
	{"restarts", (*world).restart, 6},
	{"more-restarts", (*world).restart, 3},
	{"blackout", (*world).blackout, 1},
	{"freeze", (*world).freeze, 2},
	{"wipe", (*world).loseDisk, 2},
	{"old-disk", (*world).restoreBackup, 1},
	{"rot", (*world).rot, 2},
}

// drawFaults leaves out some kinds of fault altogether, which gives the others room to go deep.
// Bugs need faults to coincide, so most strike near one of two moments, as the handovers do.
func (w *world) drawFaults(r *rand.Rand) {
	moments := []time.Duration{between(r, 3*time.Second, 10*time.Second), between(r, 5*time.Second, 17*time.Second)}
	for _, f := range faults {
		times := r.IntN(2) * (1 + r.IntN(f.most))
		w.drew(f.name, times > 0)
		for range times {
			at, r := between(r, 0, faultsLast), fork(r)
			if !oneIn(r, 3) {
				at = pick(r, moments) + between(r, -3*time.Second, time.Second)
			}
			w.faults.Go(func() { pause(w.ctx, at); f.strike(w, r) })
		}
	}
	handovers, began, stewards := moments[:oneOf(r, 0, 1, 1, 2)], time.Now(), fork(r)
	w.drew("handover", len(handovers) > 0)
	w.orders.Go(func() {
		for _, at := range handovers {
			w.handOver(stewards, began.Add(at))
		}
	})
	if at, r := pick(r, moments)+between(r, -2*time.Second, 2*time.Second), fork(r); w.drew("disaster", oneIn(r, 3)) {
		w.faults.Go(func() { pause(w.ctx, at); w.disaster(r) })
	}
	if at, r := pick(r, moments), fork(r); oneIn(r, 10) || w.gang.floods {
		w.faults.Go(func() { pause(w.ctx, at); w.outage(r) })
	}
	if at, r := between(r, 0, faultsLast), fork(r); w.drew("slow", oneIn(r, 8)) {
		time.AfterFunc(at, func() { w.slowDown(r) })
	}
	if at := between(w.plots, 0, faultsLast); w.drew("drought", oneIn(w.plots, 10)) {
		w.faults.Go(func() { pause(w.ctx, at); w.drought(fork(w.plots)) })
	}
	w.gang.begin(moments)
}

// slowDown makes the network slower than the engine's first timeouts, and it stays so.
func (w *world) slowDown(r *rand.Rand) {
	w.network.slowness = oneOf(r, between(r, 300*time.Millisecond, slowest), slowest)
	w.log.Info("SLOW", "one_way", w.network.slowness)
	w.done["slow networks"]++
}

func (w *world) lasting(r *rand.Rand) time.Duration {
	return between(r, 0, oneOf[time.Duration](r, 1, 4, 10)*time.Second)
}

// partition splits the network a few times over, in two or three, and sometimes only one way.
func (w *world) partition(r *rand.Rand) {
	w.split(r, 1+r.IntN(3), func() time.Duration { return w.lasting(r) })
}

// storm splits it anew for every step or two of the consensus, while nodes crash and come straight back.
func (w *world) storm(r *rand.Rand) {
	w.split(r, 20, func() time.Duration {
		if oneIn(r, 3) {
			w.faults.Go(func() { w.occupy(r, honest, func(m *machine) { m.restart(r, 0) }) })
		}
		return between(r, 20*time.Millisecond, 600*time.Millisecond)
	})
}

func (w *world) split(r *rand.Rand, times int, lasting func() time.Duration) {
	for range times {
		sides, oneWay, story := map[*host]int{}, oneIn(r, 4), ""
		for _, m := range w.machines {
			if sides[m.host] = r.IntN(2); !m.liar && oneIn(r, 8) {
				sides[m.host] = 2
			}
			story += fmt.Sprint(sides[m.host])
		}
		w.log.Info("PARTITION", "sides", story, "one_way", oneWay)
		w.done["partitions"]++
		w.network.partition(func(from, to *host) bool {
			return sides[from] < sides[to] || sides[from] > sides[to] && !oneWay
		})
		pause(w.ctx, lasting())
	}
	w.log.Info("HEAL")
	w.network.partition(nil)
}

// occupy runs a fault on one of the machines that qualify and have no other fault, if there is one.
func (w *world) occupy(r *rand.Rand, qualifies func(*machine) bool, strike func(*machine)) {
	if free := those(w.machines, func(m *machine) bool { return !m.busy && qualifies(m) }); len(free) > 0 {
		m := w.singleOut(r, free)
		m.busy = true
		strike(m)
	}
}

func (w *world) singleOut(r *rand.Rand, machines []*machine) *machine {
	if oneIn(r, 2) && slices.Contains(machines, w.unlucky) {
		return w.unlucky
	}
	return pick(r, machines)
}

func honest(m *machine) bool { return !m.liar }

func (w *world) restart(r *rand.Rand) {
	w.occupy(r, honest, func(m *machine) { m.restart(r, w.lasting(r)) })
}

// outage keeps a node off for long enough that the liars can do harm while they are needed.
func (w *world) outage(r *rand.Rand) {
	w.occupy(r, func(m *machine) bool { return honest(m) && m.seated() }, func(m *machine) { m.restart(r, 40*time.Second) })
}

func (m *machine) restart(r *rand.Rand, after time.Duration) {
	how := oneOf(r, orderly, killed, powerCut, powerCut)
	m.done[string(how)]++
	m.awaitSync(r)
	m.powerOff(r, how)
	pause(m.ctx, after)
	if m.start(); how == killed && oneIn(r, 2) { // The new process may have relied on what the old one never synced.
		m.busy = true
		pause(m.ctx, between(r, 0, time.Second))
		m.powerOff(r, powerCut)
		m.start()
	}
}

// missetClock puts any node's clock out by seconds for good, or the unlucky node's or a liar's by days.
func (w *world) missetClock(r *rand.Rand) {
	m, most := w.singleOut(r, w.machines), 3*time.Second
	if m.liar || m == w.unlucky && w.gang.size == 0 {
		most = 100 * time.Hour
	}
	m.skew = between(r, -most, most)
	m.log.Info("CLOCK", "off_by", m.skew)
	w.done["wrong clocks"]++
}

// awaitSync returns as one of the next few fsyncs begins, which is when a crash does most harm.
func (m *machine) awaitSync(r *rand.Rand) {
	giveUp := time.After(time.Second)
	for range r.IntN(8) {
		select {
		case <-m.drive.syncing.next():
		case <-giveUp:
			return
		}
	}
}

// blackout cuts the power of all machines at the same instant.
func (w *world) blackout(r *rand.Rand) {
	pick(r, w.machines).awaitSync(r)
	w.done["blackouts"]++
	var all sync.WaitGroup
	lasts := oneOf(r, 0, 0, 0, 70*time.Second) // long enough for the ledger's time to be stale
	for _, m := range those(w.machines, func(m *machine) bool { return !m.busy }) {
		m.busy = true
		all.Go(func() {
			m.powerOff(r, powerCut)
			pause(w.ctx, lasts+between(r, 0, 2*time.Second))
			m.start()
		})
	}
	all.Wait()
}

// freeze stalls a machine's disk, or its disk and its network, as a paused process's would be.
func (w *world) freeze(r *rand.Rand) {
	w.occupy(r, honest, func(m *machine) {
		lasts := w.lasting(r)
		m.drive.stalled, m.host.frozen = time.Now().Add(lasts), oneIn(r, 2)
		m.log.Info("FREEZE", "for", lasts, "network", m.host.frozen)
		w.done["freezes"]++
		pause(w.ctx, lasts)
		m.host.frozen, m.busy = false, false
		w.network.changed.fire()
	})
}

// mayForget reports whether one more node can lose its record of votes without exceeding f faults.
func (m *machine) mayForget() bool {
	faulty := those(m.machines, func(m *machine) bool { return m.liar || m.forgot })
	return !m.liar && m.seated() && !m.forgot && !m.recovering && len(faulty) < m.founding.Committee().F()
}

// forget counts a machine as faulty from when it loses its disk until it has passed the heights in flight.
func (m *machine) forget(r *rand.Rand, lose func()) {
	m.forgot, m.undeclared = true, true
	m.powerOff(r, powerCut)
	lose()
	inFlight := m.judge.highest + 3
	go func() {
		for h := m.health(); !(h.Voting && h.IsWhole() && h.Certified > inFlight) && pause(m.ctx, 200*time.Millisecond); {
			h = m.health()
		}
		m.forgot = false
	}()
}

func (w *world) loseDisk(r *rand.Rand) {
	w.occupy(r, (*machine).mayForget, func(m *machine) {
		w.done["wipes"]++
		m.forget(r, m.wipe)
		pause(w.ctx, w.lasting(r))
		m.start()
	})
}

// restoreBackup puts a machine back to a snapshot of its disk.
func (w *world) restoreBackup(r *rand.Rand) {
	chosen := pick(r, w.honestMembers())
	snapshot := current(chosen.drive.dir)
	pause(w.ctx, w.lasting(r))
	w.occupy(r, func(m *machine) bool { return m == chosen && m.mayForget() }, func(m *machine) {
		w.done["old disks"]++
		m.forget(r, func() { m.rollBack(snapshot) })
		pause(w.ctx, w.lasting(r))
		m.start()
	})
}

// rot flips a bit in one of a node's files, or cuts the file short.
func (w *world) rot(r *rand.Rand) {
	w.occupy(r, (*machine).mayForget, func(m *machine) {
		w.done["damaged files"]++
		m.forget(r, func() {
			image := current(m.drive.dir)
			files := image.names[filepath.Base(m.home.DataDir())].files("")
			if len(files) > 0 {
				name := pick(r, slices.Sorted(maps.Keys(files)))
				file, at := files[name], r.IntN(len(files[name].data))
				file.data[at] ^= 1 << r.IntN(8)
				file.data = file.data[:oneOf(r, len(file.data), len(file.data), at)]
				m.log.Info("DAMAGE", "file", name, "at", at, "left", len(file.data))
			}
			m.drive.restore(image)
			w.judge.excuse(m)
		})
		m.start()
	})
}
