// Package sim runs whole nodes in one process, on virtual time, with a network and disks that fail
// as a seed dictates. It checks safety throughout, and that commands are confirmed once the faults end.
//
//	sim.go      the course of one run
//	faults.go   what goes wrong, and when; lies.go is what the liars do meanwhile
//	siege.go    forged votes and proposals, from what watch.go sees; bundles.go has the lies about bundles
//	plots.go    coincidences that chance would seldom bring about
//	orders.go   handovers
//	disaster.go disasters, and their recoveries
//	snapshots.go lies about snapshots, and a kill at each step of one
//	judge.go    what must hold, with bounds.go
//	machine.go  a node's processes; network.go and disk.go are what they run on
//	clients.go  the devices and the steward
//
// Nothing here takes a lock: it is built so that one goroutine runs at a time, until it waits (build_test.go).
package sim

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// faultsLast is how long faults go on beginning.
	faultsLast = 20 * time.Second
	// patience is how long the committee has for each thing that it must do once the faults are over.
	patience = 2 * time.Minute
	// slowest is the longest that a slow network takes, one way. There the committee has more time, in trips.
	slowest       = 1200 * time.Millisecond
	patienceTrips = 200
)

// A world is one run.
type world struct {
	seed    uint64
	dir     string
	out     io.Writer
	log     *slog.Logger
	began   time.Time
	ctx     context.Context
	fail    context.CancelCauseFunc
	random  *rand.Rand
	plots   *rand.Rand // a source of their own, so that a new plot leaves a seed's other faults as they were
	network *network
	drives  *drives
	judge   *judge

	steward  ed25519.PrivateKey
	seal     protocol.SealSecret
	founding *protocol.Roster
	office   *client.Client // the steward's
	members  []*member
	machines []*machine
	gang     *gang
	// unlucky is an honest node, often a far one, that half of the faults and lies single out.
	unlucky *machine
	uplink  int // of an honest machine, in bytes a second

	faults     sync.WaitGroup
	orders     sync.WaitGroup // handovers and recoveries, which may outlast the faults
	recovering bool
	dry        bool           // all votes on outcomes are lost
	ambushed   *machine       // its votes on outcomes reach only the liars, and it hears none
	outsiders  []*machine     // see splitSigners
	hidden     *uint32        // the epoch whose handover the liars keep their votes from
	done       map[string]int // how often each fault struck
	lacks      func(string)   // see Run
}

// A Course lists the steps of a run.
type Course func(*world) []func()

func (w *world) everyFault() []func() {
	return []func(){w.enrol, w.suffer, w.requireProgress, w.starveANode, w.spinRounds, w.rebuildANode, w.interruptASnapshot, w.audit}
}

// Run simulates one seed in an empty folder, and returns the first promise that was broken.
// It must be called in a synctest bubble, and only once in a process. It tells lacks, early on, of each
// circumstance that the seed has not drawn.
func Run(seed uint64, steps Course, dir string, out io.Writer, lacks func(circumstance string)) (done map[string]int, err error) {
	w := &world{
		seed: seed, dir: dir, out: out, began: time.Now(), random: rand.New(rand.NewPCG(seed, 0)), done: map[string]int{},
		plots: rand.New(rand.NewPCG(seed, 1)), drives: &drives{FS: disk.OS}, steward: fixture.Key("steward"), seal: protocol.NewSealSecret(), lacks: lacks,
	}
	w.ctx, w.fail = context.WithCancelCause(context.Background())
	disk.OS, w.log = w.drives, w.logger("")
	w.found()
	go w.watchBounds()
	for _, step := range steps(w) {
		if step(); w.ctx.Err() != nil {
			w.showHealth()
			break
		}
	}
	w.done["blocks"], w.done["seconds"] = int(w.judge.highest), int(time.Since(w.began).Seconds())
	return w.done, context.Cause(w.ctx)
}

// drew passes on whether the seed has drawn a circumstance.
func (w *world) drew(circumstance string, has bool) bool {
	if !has {
		w.lacks(circumstance)
	}
	return has
}

// found draws the committee and its network, and starts the nodes.
func (w *world) found() {
	r := w.random
	size := oneOf(r, 4, 7)
	w.network = &network{random: fork(r), loss: oneOf(r, 0, 0, 0, 0.002, 0.02)}
	w.uplink = oneOf(r, 2, 50, 1000, 1000) * 1_000_000 / 8
	charter := &protocol.Charter{
		Version: protocol.Version, Name: "Simulated committee", Founded: protocol.TimeOf(time.Now()),
		Bylaws: protocol.Bylaws{
			Rules: protocol.NewestRules, GrantLifetime: fixture.Lifetime, ClaimWindow: fixture.Lifetime, AdvancePercent: protocol.DefaultAdvancePercent,
			Stewards: []protocol.Steward{{Name: "steward", Key: protocol.PublicKeyOf(w.steward)}}, Threshold: 1, SealKey: w.seal.Public(),
		},
	}
	for range size {
		charter.Nodes = append(charter.Nodes, w.addMachine(r).card)
	}
	charter.Sign(w.steward)
	w.founding = must(protocol.NewRoster(charter))
	w.judge, w.office = newJudge(w), w.newClient()
	for _, m := range w.machines {
		check(home.WriteJSON(m.home.CharterFile(), charter))
	}
	w.gang = w.drawGang(fork(r))
	w.drew("four", size == 4)
	w.drew("seven", size == 7)
	w.drew("split", w.splitsSigners())
	w.drew("snapshots", w.takesSnapshots())
	w.unlucky = pick(r, w.honestMembers())
	w.unlucky.host.delay += oneOf(r, 0, 60*time.Millisecond)
	w.log.Info("founded", "unlucky", w.unlucky.name, "nodes", size, "loss", w.network.loss, "uplink_mbit", w.uplink*8/1_000_000)
	w.done[fmt.Sprint("committees of ", size)]++
	for _, m := range w.machines {
		m.start()
	}
}

// suffer has members trade while the faults come and go.
func (w *world) suffer() {
	trading, stop := context.WithCancel(w.ctx)
	var traders sync.WaitGroup
	for _, m := range w.members {
		r := fork(w.random)
		traders.Go(func() { w.trade(trading, r, m) })
	}
	if r := fork(w.random); oneIn(r, 2) {
		traders.Go(func() { w.importMembers(trading, r) })
	}
	w.drawFaults(fork(w.random))
	pause(w.ctx, faultsLast)
	if w.faults.Wait(); w.gang.forges {
		pause(w.ctx, faultsLast) // Other faults cut most sieges short.
	}
	stop()
	traders.Wait()
}

// requireProgress checks that the honest nodes confirm all that is outstanding, while the liars go on lying.
func (w *world) requireProgress() {
	w.log.Info("the faults are over")
	w.gang.faultsOver = true
	w.network.setApart(nil)
	w.within("finish a handover or a recovery", func(ctx context.Context) error {
		finished := false
		go func() { w.orders.Wait(); finished = true }()
		return until(ctx, func() bool { return finished })
	})
	w.within("confirm the members' spends", w.syncAll)
	w.within("confirm an order", w.orderSomething)
	w.awaitAll()
	w.within("confirm a command through each honest node", w.orderThroughEach)
}

// rebuildANode gives an honest node a new disk. The liars vote again, since the node now counts as
// a fault, but they do not help it to fetch the archive.
func (w *world) rebuildANode() {
	if w.takesSnapshots() { // A node counts as a fault until its archive is whole.
		w.awaitWholeArchives()
	}
	w.gang.relent()
	w.within("confirm an order", w.orderSomething)
	m := pick(w.random, w.honestMembers())
	m.powerOff(w.random, powerCut)
	m.wipe()
	m.start()
	w.awaitAll()
}

// awaitAll waits until each honest node of the committee votes, and has all that was confirmed.
func (w *world) awaitAll() {
	height := w.judge.answered
	w.within("have every honest node catch up and vote", func(ctx context.Context) error {
		behind := func(m *machine) bool { return !m.health().Voting || m.health().Certified < height }
		return until(ctx, func() bool { return !slices.ContainsFunc(w.honestMembers(), behind) })
	})
}

// within fails the run unless the committee does something in good time.
func (w *world) within(what string, do func(context.Context) error) {
	ctx, cancel := context.WithTimeout(w.ctx, patience+patienceTrips*w.network.slowness)
	defer cancel()
	if err := do(ctx); err != nil {
		w.fail(fmt.Errorf("halt: the committee did not %s: %w", what, err))
	}
}

func (w *world) showHealth() {
	for _, m := range w.machines {
		m.log.Info("at the end", "liar", m.liar, "health", fmt.Sprintf("%+v", m.health()))
	}
}

// logger writes lines that begin with the seconds since the founding.
func (w *world) logger(machine string) *slog.Logger {
	log := slog.New(slog.NewTextHandler(w.out, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && a.Value.Kind() == slog.KindTime {
			return slog.String("t", fmt.Sprintf("%.3f", time.Since(w.began).Seconds()))
		}
		return a
	}}))
	if machine != "" {
		log = log.With("on", machine)
	}
	return log
}

// check is for errors in the simulation itself.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
