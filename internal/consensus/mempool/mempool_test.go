package mempool

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

var spreadWithin, leaveToPeer, longestWait = tempo.Least.Spread, tempo.Least.LeaveToPeer, tempo.Least.Outbox

// lanesOfSeven is node 0's.
func lanesOfSeven(t *testing.T) *lanes {
	p := newLanes(memlog.Open(t, vfs.NewMem()), 7, 0)
	p.linked = 6
	return p
}

// offer adds a bundle if there is room, and has some peers announce it.
func offer(p *lanes, b *bundle.Bundle, holders ...int) {
	if room, _ := p.hasRoom(b); room {
		p.add(b)
	}
	for _, peer := range holders {
		p.noteHolds(peer, []bundle.Digest{b.Digest})
	}
}

var fourPeers, allPeers = []int{1, 2, 5, 6}, []int{1, 2, 3, 4, 5, 6}

func namesOf(bundles []*bundle.Bundle) (names []bundle.Digest) {
	for _, b := range bundles {
		names = append(names, b.Digest)
	}
	return names
}

func TestAFloodFillsOnlyItsOwnQueueAndCrowdsNobodyOut(t *testing.T) {
	for name, junk := range map[string]func(lane int) *bundle.Bundle{
		"large bundles":  func(lane int) *bundle.Bundle { return memlog.BundleIn(lane, 2, bundle.Max.Bytes/2) },
		"many commands":  func(lane int) *bundle.Bundle { return memlog.BundleIn(lane, bundle.Max.Commands, 1) },
		"little bundles": func(lane int) *bundle.Bundle { return memlog.BundleIn(lane, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			var offered []bundle.Digest
			p, flood := lanesOfSeven(t), 0
			for sent := (bundle.Load{}); sent.Within(maxQueued.Plus(maxQueued)); flood += 2 {
				for _, b := range []*bundle.Bundle{junk(5), junk(6)} {
					offer(p, b, allPeers...)
					offered = append(offered, b.Digest)
				}
				sent = sent.Plus(junk(5).Load)
			}
			missing, _ := p.log.Missing(offered)
			if stored := len(offered) - len(missing); stored > flood/2 {
				t.Errorf("%d of %d bundles were stored", stored, flood)
			}
			var wanted []bundle.Digest
			for range 100 {
				b := memlog.BundleIn(1, 10, 2000)
				offer(p, b, allPeers...)
				wanted = append(wanted, b.Digest)
			}
			chosen := namesOf(p.choose(1, false))
			if left := slices.DeleteFunc(wanted, func(d bundle.Digest) bool { return slices.Contains(chosen, d) }); len(left) > 0 {
				t.Errorf("%d honest bundles were left out", len(left))
			}
			if total := p.log.LoadOf(chosen); !total.Within(bundle.MaxBlock) {
				t.Errorf("the block holds %+v", total)
			}
		})
	}
}

// Liars who flood will also say that they lack an honest lane's bundles, which slows it to its leeway and no more.
func TestAFloodThatDeniesHoldingAnHonestLaneLeavesItAPartOfEveryBlock(t *testing.T) {
	p := lanesOfSeven(t)
	var left []bundle.Digest
	for range 100 {
		b := memlog.BundleIn(1, 10, 2000)
		offer(p, b, 1, 2, 3, 4)
		left = append(left, b.Digest)
	}
	for block := 1; len(left) > 0; block++ {
		for range maxQueued.Bytes / leeway {
			offer(p, memlog.BundleIn(5, 2, leeway/2), allPeers...)
			offer(p, memlog.BundleIn(6, 2, leeway/2), allPeers...)
		}
		chosen, before := namesOf(p.choose(1, false)), len(left)
		left = slices.DeleteFunc(left, func(d bundle.Digest) bool { return slices.Contains(chosen, d) })
		if len(left) == before || block > 8 {
			t.Fatalf("block %d took %d of %d honest bundles", block, before-len(left), before)
		}
		p.sequenced(chosen)
	}
}

func TestOnlyWhatFiveNodesHoldIsProposed(t *testing.T) {
	p := lanesOfSeven(t)
	var hoard []*bundle.Bundle
	for range 100 {
		hoard = append(hoard, memlog.BundleIn(6, 1, 10<<10))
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
		p := lanesOfSeven(t)
		for lane := range p.all {
			for range random.IntN(8) {
				b := memlog.BundleIn(lane, 1, bundle.Max.Bytes>>random.IntN(6))
				if offer(p, b, allPeers[random.IntN(4):]...); random.IntN(5) == 0 {
					p.relayed(b.Digest)
				}
			}
		}
		for names := namesOf(p.choose(1, false)); len(names) > 0; names = namesOf(p.choose(1, false)) {
			if fair, _ := p.judge(names); !fair {
				t.Fatalf("the node finds its own block of %+v unfair", p.log.LoadOf(names))
			}
			p.sequenced(names)
		}
	}
}

func TestAProposerCannotMakeTheOthersRelayMuch(t *testing.T) {
	p := lanesOfSeven(t)
	var liars, madeUp []bundle.Digest
	for lane := range 4 {
		b, stray := memlog.BundleIn(6, 1, leeway), memlog.BundleIn(lane, 1, leeway)
		offer(p, b, fourPeers...)
		require.NoError(t, p.log.Store(stray))
		p.noteHolds(5, []bundle.Digest{stray.Digest})
		p.noteHolds(6, []bundle.Digest{stray.Digest})
		liars, madeUp = append(liars, b.Digest), append(madeUp, stray.Digest)
	}
	for name, names := range map[string][]bundle.Digest{"one lane": liars[:2], "made-up lanes": madeUp[:2], "repeats": {liars[0], liars[0]}} {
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
		p, sequenced := lanesOfSeven(t), 0
		for range maxQueued.Bytes / leeway {
			offer(p, memlog.BundleIn(6, 1, leeway), fourPeers...)
		}
		const seconds, blockInterval = 20, 25 * time.Millisecond
		for range seconds * time.Second / blockInterval {
			names := namesOf(p.choose(1, false))
			for _, name := range names {
				p.relayed(name)
			}
			p.sequenced(names)
			sequenced += len(names) * leeway
			time.Sleep(blockInterval)
		}
		if earned := seconds * leewayPerSecond; sequenced < earned || sequenced > earned+2*leeway {
			t.Errorf("%d bytes were sequenced, and it had earned %d", sequenced, earned)
		}
	})
}

func TestALaneFullOfWhatWillNeverBeSequencedIsEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := &exchange{lanes: lanesOfSeven(t)}
		for range maxQueued.Bytes / leeway {
			offer(x.lanes, memlog.BundleIn(6, 1, leeway))
		}
		if next := memlog.BundleIn(6, 1, 1); x.awaitRoom(t.Context(), next) || !x.awaitRoom(t.Context(), next) {
			t.Error("a stuck lane must refuse one link, and then have room for the next")
		}
	})
}

func TestANodeSendsNoSecondCopyUnlessAPeerSitsOnTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, o := lanesOfSeven(t), NewOutbox()
		sequenced, buried := memlog.BundleIn(1, 1, 100), memlog.BundleIn(6, 1, 200)
		offer(p, sequenced, fourPeers...)
		offer(p, buried, fourPeers...)
		require.NoError(t, errors.Join(o.Add(make([]byte, 100)), o.Add(make([]byte, 200))))
		if sent, _ := o.take(p); len(sent) > 0 {
			t.Error("the node sends what its peers have spread")
		}
		o.sequenced(p.sequenced([]bundle.Digest{sequenced.Digest}))
		time.Sleep(leaveToPeer)
		if sent, _ := o.take(p); bundle.LoadOf(sent...).Bytes != 200 || o.waiting.Bytes != 200 {
			t.Errorf("the node sends %v, and not just the command that a peer sat on", bundle.LoadOf(sent...))
		}
	})
}

func TestANodeHoldsWhatItCannotSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, o, sent := lanesOfSeven(t), NewOutbox(), make(chan [][]byte, 1)
		slow, next := memlog.BundleIn(0, 1, leastUnspread), memlog.BundleIn(0, 1, leastUnspread)
		offer(p, slow)
		offer(p, next)
		time.Sleep(spreadWithin + time.Millisecond)
		offer(p, slow, fourPeers...)
		go o.run(t.Context(), p, func(commands [][]byte) { sent <- commands })
		require.NoError(t, errors.Join(o.Add([]byte{1}), o.Add([]byte{2})))
		if time.Sleep(longestWait + time.Second); len(sent) > 0 || o.Add([]byte{3}) != ErrBusy {
			t.Error("a node whose line is stuck sends or takes more")
		}
		offer(p, next, fourPeers...)
		if held := <-sent; len(held) != 2 {
			t.Errorf("once its line is free, the node sends %v", held)
		}
		require.NoError(t, o.Add([]byte{3}))
	})
}

func TestABundleThatWaitedLongIsNotFetchedByANodeThatAnnouncedIt(t *testing.T) {
	p, waiting := lanesOfSeven(t), memlog.BundleIn(1, 1, 100)
	offer(p, waiting)
	for height := int64(1); height <= 60; height++ {
		require.NoError(t, errors.Join(p.log.Save(memlog.BlockOf(height)), p.log.Prune(height)))
	}
	if p.log.Bundle(waiting.Digest) != nil {
		t.Fatal("the block log has not pruned it, so this shows nothing")
	}
	require.NoError(t, p.restore([]bundle.Digest{waiting.Digest}))
	if p.log.Bundle(waiting.Digest) == nil {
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
	p, first, second := lanesOfSeven(t), memlog.BundleIn(5, 1, leeway), memlog.BundleIn(6, 1, leeway)
	for _, b := range []*bundle.Bundle{first, second} {
		offer(p, b, 1, 2) // with its own announcement and the liars', a proposer counts five
		p.empty(b.Lane)
	}
	if fair, _ := p.judge([]bundle.Digest{first.Digest, second.Digest}); !fair {
		t.Error("it refuses a block that its own announcements led an honest proposer to make")
	}
}

func TestALaneIsEmptiedOnlyOnceBetweenBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, nodes := memlog.Open(t, vfs.NewMem()), []peer.ID{{0}, {1}, {2}, {3}}
		x := newExchange(nil, newLanes(w, len(nodes), 0), nodes, func(err error) { t.Error(err) })
		fill := func() (taken int) {
			for {
				b, _ := bundle.New(3, [][]byte{make([]byte, bundle.Max.Bytes)})
				if !x.awaitRoom(context.Background(), b) {
					return taken
				}
				require.NoError(t, x.lanes.add(b))
				taken++
			}
		}
		full := fill()
		again, onceMore := fill(), fill()
		require.NoError(t, w.Save(memlog.BlockOf(1)))
		if afterABlock := fill() + fill(); full == 0 || again != full || onceMore != 0 || afterABlock != full {
			t.Errorf("the lane took %d bundles, then %d, then %d, and after a block %d", full, again, onceMore, afterABlock)
		}
	})
}

func TestAProposerCannotFillTheDiskWhileNoBlockIsDecided(t *testing.T) {
	w, nodes := memlog.Open(t, vfs.NewMem()), []peer.ID{{0}, {1}, {2}, {3}}
	x := newExchange(nil, newLanes(w, len(nodes), 0), nodes, func(err error) { t.Error(err) })
	taken := 0
	for ; !x.overdrawn(nodes[3]) && taken < 100; taken++ {
		x.debit(nodes[3], bundle.MaxBlock.Bytes)
	}
	if taken < len(nodes)*maxQueued.Bytes/bundle.MaxBlock.Bytes || taken == 100 || x.overdrawn(nodes[2]) {
		t.Errorf("%d full blocks were fetched for one proposer", taken)
	}
	require.NoError(t, w.Save(memlog.BlockOf(1)))
	if x.overdrawn(nodes[3]) {
		t.Error("a block did not clear its debt")
	}
}

func TestANodeOutsideTheCommitteeIsRefusedBeforeAnyWorkIsDoneForIt(t *testing.T) {
	x := &exchange{contacts: map[peer.ID]*contact{}}
	_, err := x.metered(func(peer.ID, []byte) ([]byte, error) { panic("it was served") })(t.Context(), peer.ID{1}, nil)
	require.ErrorContains(t, err, "not in this chain's committee")
}

func TestAProposerCannotFillTheDiskWithCopiesOfOldBundles(t *testing.T) {
	w, nodes := memlog.Open(t, vfs.NewMem()), []peer.ID{{0}, {1}, {2}, {3}}
	m := New(Config{Nodes: nodes, Self: nodes[0], Log: w, Outbox: NewOutbox(), DiskFailed: func(err error) { t.Error(err) }})
	old := m.Hoard(slices.Repeat([][]byte{make([]byte, bundle.Max.Bytes)}, len(nodes)*maxQueued.Bytes/bundle.Max.Bytes+1))
	require.NoError(t, w.Save(memlog.BlockOf(1))) // which starts a new file
	for names := range slices.Chunk(old, 16) {
		secured, err := m.Keep(names, nodes[3])
		require.NoError(t, err)
		require.True(t, secured)
	}
	require.True(t, m.Overdrawn(nodes[3]))
}

func TestANodeWhoseQuorumIsFarKeepsItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 600 * time.Millisecond
		p, b := lanesOfSeven(t), memlog.BundleIn(0, 1, leastUnspread)
		p.tempo = new(tempo.Meter)
		p.tempo.SetTrip(trip)
		offer(p, b, 1, 2, 3)
		time.Sleep(trip)
		require.Positive(t, p.room())
		offer(p, b, 4)
		require.Equal(t, bundle.MaxWaiting.Bytes, p.room())
	})
}

func TestTwoFloodsDoNotMakeACommitteeSeemBusy(t *testing.T) {
	p := lanesOfSeven(t)
	for lane, commands := range []int{1, 2, 3, 0, 0, 256, 256} {
		offer(p, memlog.BundleIn(lane, commands, 1), allPeers...)
	}
	require.Equal(t, 3, p.usualCommands(namesOf(p.choose(1, false))))
}

func TestALiarsLaneIsSlowedButNotShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, size = 20, 32 << 10
		p, sequenced := lanesOfSeven(t), map[int]int{}
		p.caught = func(lane int) bool { return lane == 6 }
		for range seconds * 10 {
			offer(p, memlog.BundleIn(1, 1, size), allPeers...)
			offer(p, memlog.BundleIn(6, 1, size), allPeers...)
			chosen := p.choose(1, false)
			for _, b := range chosen {
				sequenced[b.Lane] += size
			}
			p.sequenced(namesOf(chosen))
			time.Sleep(time.Second / 10)
		}
		require.Equal(t, seconds*10*size, sequenced[1])
		require.InDelta(t, leeway+seconds*leewayPerSecond, sequenced[6], 2*size)
	})
}

func TestNobodyWaitsForWhatAKnownLiarHasWithheld(t *testing.T) {
	p := lanesOfSeven(t)
	p.caught = func(lane int) bool { return lane == 6 }
	honest, withheld, shared := memlog.BundleIn(1, 1, 100), memlog.BundleIn(6, 1, 100), memlog.BundleIn(6, 1, 101)
	offer(p, honest, fourPeers...)
	offer(p, withheld, fourPeers...)
	offer(p, shared, allPeers...)
	require.ElementsMatch(t, []*bundle.Bundle{honest, shared}, p.choose(1, false))
}

func TestAHeightBeginsOnceTheMakerOfAWaitingBundleHasBegunIt(t *testing.T) {
	p := lanesOfSeven(t)
	offer(p, memlog.BundleIn(1, 1, 100), 1, 2, 3)
	p.begun(2, 1)
	require.Empty(t, p.ready, "that peer has no bundle")
	p.begun(1, 1)
	require.Len(t, p.ready, 1)
	require.Empty(t, p.choose(1, false), "only its maker knows that five hold it")
	require.NoError(t, p.log.Save(memlog.BlockOf(1)))
	p.sequenced(nil)
	require.Empty(t, p.ready, "a maker that has died must not call for blocks without end")
	for peer := range 3 {
		require.Empty(t, p.ready)
		p.begun(4+peer, 2)
	}
	require.Len(t, p.ready, 1, "one of three is honest")
}

func TestAFetchedBundleIsLaidToItsMakerOnlyIfAnHonestPeerHadItFromThere(t *testing.T) {
	for holders, want := range map[int]bool{2: false, 3: true} {
		p, b := lanesOfSeven(t), memlog.BundleIn(6, 1, 100)
		require.NoError(t, p.log.Store(b))
		for _, peer := range allPeers[:holders] {
			p.noteHolds(peer, []bundle.Digest{b.Digest})
		}
		p.proveMakers([]bundle.Digest{b.Digest})
		_, proven := p.log.Maker(b.Digest)
		require.Equal(t, want, proven, "with %d holders", holders)
	}
}
