package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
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

func bundleOf(commands, size int) *bundle { return bundleIn(0, commands, size) }

func bundleIn(lane, commands, size int) *bundle {
	b, _ := newBundle(lane, slices.Repeat([][]byte{make([]byte, size)}, commands))
	return b
}

// poolOfSeven is node 0's.
func poolOfSeven(t *testing.T) *pool {
	p := newPool(memoryWindow(t, vfs.NewMem()), Chain{Nodes: make([]peer.ID, 7)}, 0)
	p.linked = 6
	return p
}

// offer adds a bundle if there is room, and has some peers claim it.
func offer(p *pool, b *bundle, claimants ...int) {
	if room, _ := p.hasRoom(b); room {
		p.add(b)
	}
	for _, peer := range claimants {
		p.claim(peer, []digest{b.digest})
	}
}

var fourPeers, allPeers = []int{1, 2, 5, 6}, []int{1, 2, 3, 4, 5, 6}

func namesOf(bundles []*bundle) (names []digest) {
	for _, b := range bundles {
		names = append(names, b.digest)
	}
	return names
}

func TestAFloodFillsOnlyItsOwnQueueAndCrowdsNobodyOut(t *testing.T) {
	for name, junk := range map[string]func(lane int) *bundle{
		"large bundles":  func(lane int) *bundle { return bundleIn(lane, 2, maxBundle.bytes/2) },
		"many commands":  func(lane int) *bundle { return bundleIn(lane, maxBundle.commands, 1) },
		"little bundles": func(lane int) *bundle { return bundleIn(lane, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			p, flood := poolOfSeven(t), 0
			for sent := (load{}); sent.within(maxQueued.plus(maxQueued)); flood += 2 {
				offer(p, junk(5), allPeers...)
				offer(p, junk(6), allPeers...)
				sent = sent.plus(junk(5).load)
			}
			if len(p.window.bundles) > flood/2 {
				t.Errorf("%d of %d bundles were stored", len(p.window.bundles), flood)
			}
			var wanted []digest
			for range 100 {
				b := bundleIn(1, 10, 2000)
				offer(p, b, allPeers...)
				wanted = append(wanted, b.digest)
			}
			chosen := namesOf(p.choose(1, false))
			if left := slices.DeleteFunc(wanted, func(d digest) bool { return slices.Contains(chosen, d) }); len(left) > 0 {
				t.Errorf("%d honest bundles were left out", len(left))
			}
			if total := p.window.loadOf(chosen); !total.within(maxBlock) {
				t.Errorf("the block holds %+v", total)
			}
		})
	}
}

// Liars who flood will also say that they lack an honest lane's bundles, which slows it to its leeway and no more.
func TestAFloodThatDeniesHoldingAnHonestLaneLeavesItAPartOfEveryBlock(t *testing.T) {
	p := poolOfSeven(t)
	var left []digest
	for range 100 {
		b := bundleIn(1, 10, 2000)
		offer(p, b, 1, 2, 3, 4)
		left = append(left, b.digest)
	}
	for block := 1; len(left) > 0; block++ {
		for range maxQueued.bytes / leeway {
			offer(p, bundleIn(5, 2, leeway/2), allPeers...)
			offer(p, bundleIn(6, 2, leeway/2), allPeers...)
		}
		chosen, before := namesOf(p.choose(1, false)), len(left)
		left = slices.DeleteFunc(left, func(d digest) bool { return slices.Contains(chosen, d) })
		if len(left) == before || block > 8 {
			t.Fatalf("block %d took %d of %d honest bundles", block, before-len(left), before)
		}
		p.ordered(chosen)
	}
}

func TestOnlyWhatFiveNodesHoldIsProposed(t *testing.T) {
	p := poolOfSeven(t)
	var hoard []*bundle
	for range 100 {
		hoard = append(hoard, bundleIn(6, 1, 10<<10))
		offer(p, hoard[len(hoard)-1], 1, 5, 6)
	}
	if len(p.choose(1, false)) > 0 || len(p.ready) > 0 {
		t.Error("a bundle that four nodes hold is proposed")
	}
	if offer(p, hoard[50], 2); len(p.ready) == 0 || !slices.Equal(p.choose(1, false), hoard[50:51]) {
		t.Error("a bundle that five nodes hold is not proposed")
	}
}

func TestAnHonestProposalIsAlwaysFair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		p := poolOfSeven(t)
		for lane := range p.lanes {
			for range random.IntN(8) {
				b := bundleIn(lane, 1, maxBundle.bytes>>random.IntN(6))
				if offer(p, b, allPeers[random.IntN(4):]...); random.IntN(5) == 0 {
					p.relayed(b.digest)
				}
			}
		}
		for names := namesOf(p.choose(1, false)); len(names) > 0; names = namesOf(p.choose(1, false)) {
			if fair, _ := p.judge(names); !fair {
				t.Fatalf("the node finds its own block of %+v unfair", p.window.loadOf(names))
			}
			p.ordered(names)
		}
	}
}

func TestAProposerCannotMakeTheOthersRelayMuch(t *testing.T) {
	p := poolOfSeven(t)
	var liars, madeUp []digest
	for lane := range 4 {
		b, stray := bundleIn(6, 1, leeway), bundleIn(lane, 1, leeway)
		offer(p, b, fourPeers...)
		must(t, p.window.store(stray))
		p.claim(5, []digest{stray.digest})
		p.claim(6, []digest{stray.digest})
		liars, madeUp = append(liars, b.digest), append(madeUp, stray.digest)
	}
	for name, names := range map[string][]digest{"one lane": liars[:2], "made-up lanes": madeUp[:2], "repeats": {liars[0], liars[0]}} {
		if fair, _ := p.judge(names); fair {
			t.Errorf("a block that is swollen with %s was found fair", name)
		}
	}
	if fair, wait := p.judge(madeUp[:1]); !fair || wait == 0 {
		t.Errorf("a block with one unknown bundle is fair: %t, after %v", fair, wait)
	}
}

func TestALaneThatHasToBeRelayedIsSlowedButNotShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ordered := poolOfSeven(t), 0
		for range maxQueued.bytes / leeway {
			offer(p, bundleIn(6, 1, leeway), fourPeers...)
		}
		const seconds = 20
		for range seconds * time.Second / minBlockInterval {
			names := namesOf(p.choose(1, false))
			for _, name := range names {
				p.relayed(name)
			}
			p.ordered(names)
			ordered += len(names) * leeway
			time.Sleep(minBlockInterval)
		}
		if earned := seconds * leewayPerSecond; ordered < earned || ordered > earned+2*leeway {
			t.Errorf("%d bytes were ordered, and it had earned %d", ordered, earned)
		}
	})
}

func TestALaneFullOfWhatWillNeverBeOrderedIsEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := &exchange{pool: poolOfSeven(t)}
		for range maxQueued.bytes / leeway {
			offer(x.pool, bundleIn(6, 1, leeway))
		}
		if next := bundleIn(6, 1, 1); x.awaitRoom(t.Context(), next) || !x.awaitRoom(t.Context(), next) {
			t.Error("a stuck lane must refuse one link, and then have room for the next")
		}
	})
}

func TestANodeSendsNoSecondCopyUnlessAPeerSitsOnTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, o := poolOfSeven(t), newOutbox()
		ordered, buried := bundleIn(1, 1, 100), bundleIn(6, 1, 200)
		offer(p, ordered, fourPeers...)
		offer(p, buried, fourPeers...)
		must(t, o.add(make([]byte, 100)), o.add(make([]byte, 200)))
		if sent, _ := o.take(p); len(sent) > 0 {
			t.Error("the node sends what its peers have spread")
		}
		o.ordered(p.ordered([]digest{ordered.digest}))
		time.Sleep(leaveToPeer)
		if sent, _ := o.take(p); loadOf(sent...).bytes != 200 || o.waiting.bytes != 200 {
			t.Errorf("the node sends %v, and not just the command that a peer sat on", loadOf(sent...))
		}
	})
}

func TestANodeHoldsWhatItCannotSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, o, sent := poolOfSeven(t), newOutbox(), make(chan [][]byte, 1)
		slow, next := bundleIn(0, 1, leastUnspread), bundleIn(0, 1, leastUnspread)
		offer(p, slow)
		offer(p, next)
		time.Sleep(spreadWithin + time.Millisecond)
		offer(p, slow, fourPeers...)
		go o.run(t.Context(), p, func(commands [][]byte) { sent <- commands })
		must(t, o.add([]byte{1}), o.add([]byte{2}))
		if time.Sleep(longestWait + time.Second); len(sent) > 0 || o.add([]byte{3}) != ErrBusy {
			t.Error("a node whose line is stuck sends or takes more")
		}
		offer(p, next, fourPeers...)
		if held := <-sent; len(held) != 2 {
			t.Errorf("once its line is free, the node sends %v", held)
		}
		must(t, o.add([]byte{3}))
	})
}

func TestABundleThatWaitedLongIsNotFetchedByANodeThatClaimsIt(t *testing.T) {
	p, waiting := poolOfSeven(t), bundleIn(1, 1, 100)
	offer(p, waiting)
	for height := int64(1); height <= 60; height++ {
		must(t, p.window.save(decisionOf(height)), p.window.prune(height))
	}
	if p.window.bundle(waiting.digest) != nil {
		t.Fatal("the window has not pruned it, so this shows nothing")
	}
	if must(t, p.restore([]digest{waiting.digest})); p.window.bundle(waiting.digest) == nil {
		t.Fatal("the node would have to fetch it")
	}
}

func TestRepliesGrowOnALongLineAndNotOnAThinOne(t *testing.T) {
	for name, line := range map[string]struct {
		trip        time.Duration
		perSecond   int
		least, most byte
	}{
		"near": {60 * time.Millisecond, 100 << 20, 0, 0},
		"long": {2400 * time.Millisecond, 100 << 20, maxDoublings, maxDoublings},
		"thin": {60 * time.Millisecond, 200 << 10, 0, 1},
	} {
		var c contact
		for i := range 20 {
			bytes := fetchBytes<<c.doublings + 1
			took := line.trip + time.Duration(bytes)*time.Second/time.Duration(line.perSecond)
			c.resize(bytes, took)
			if c.slowness = took; c.doublings > line.most || i > 10 && c.doublings < line.least {
				t.Fatalf("on a %s line, reply %d is doubled %d times", name, i, c.doublings)
			}
		}
	}
}

func TestAVoterThatHasEmptiedALaneStillKnowsItsBundles(t *testing.T) {
	p, first, second := poolOfSeven(t), bundleIn(5, 1, leeway), bundleIn(6, 1, leeway)
	for _, b := range []*bundle{first, second} {
		offer(p, b, 1, 2) // with its own claim and the liars', a proposer counts five
		p.empty(b.lane)
	}
	if fair, _ := p.judge([]digest{first.digest, second.digest}); !fair {
		t.Error("it refuses a block that its own claims led an honest proposer to make")
	}
}
