package consensus

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// This file says what may go in a block. Whatever a liar has sent to only some nodes, the honest ones
// must pass on to the rest, over their own uplinks, while everyone waits. So there is little of it.

// leeway is how many bytes that some peer lacks a lane may have in a block, beyond the usual; and how many
// a proposer may add that nobody else knows of.
var leeway = maxBundle.bytes

// A weighing is how many bytes each lane has in a block, and how many of those some peer may lack.
type weighing struct{ all, scarce []int }

func (p *pool) newWeighing() weighing {
	return weighing{make([]int, len(p.lanes)), make([]int, len(p.lanes))}
}

func (w weighing) add(b label, everywhere bool) {
	if w.all[b.lane] += b.load.bytes; !everywhere {
		w.scarce[b.lane] += b.load.bytes
	}
}

// usual is the most that a lane has, leaving out the f largest, which may be liars'.
func (w weighing) usual() int {
	return slices.Sorted(slices.Values(w.all))[len(w.all)-1-(len(w.all)-1)/3]
}

// proposable yields the bundles of a lane that this node would propose. It needs the lock held.
func (p *pool) proposable(lane int) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, e := range p.lanes[lane].entries {
			if p.available(e.digest) && !yield(e) {
				return
			}
		}
	}
}

// choose fills a part of a block, always taking next from the lane that has had least of it.
// However small the part, every lane gets a bundle in. A wary proposer takes nothing to be everywhere.
func (p *pool) choose(part float64, wary bool) (chosen []*bundle) {
	type share struct {
		left []*entry
		used load
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	shares := make([]*share, len(p.lanes))
	for i := range shares {
		shares[i] = &share{left: slices.Collect(p.proposable(i))}
	}
	for total := (load{}); ; {
		shares = slices.DeleteFunc(shares, func(s *share) bool {
			return len(s.left) == 0 || !total.plus(s.left[0].load).within(maxBlock) ||
				s.used.bundles > 0 && total.share() >= part
		})
		if len(shares) == 0 {
			// The first cut may lower what is usual. The second cannot, as no bundle is larger than the leeway.
			return p.trim(p.trim(chosen, wary, (*lane).leeway), wary, func(*lane) int { return leeway })
		}
		s := slices.MinFunc(shares, func(a, b *share) int {
			return cmp.Compare(a.used.plus(a.left[0].load).share(), b.used.plus(b.left[0].load).share())
		})
		next := s.left[0]
		chosen, s.left, s.used, total = append(chosen, next.bundle), s.left[1:], s.used.plus(next.load), total.plus(next.load)
	}
}

// trim cuts each lane off where its scarce bytes pass the usual, and so much more.
func (p *pool) trim(chosen []*bundle, wary bool, more func(*lane) int) []*bundle {
	w := p.newWeighing()
	for _, b := range chosen {
		w.add(b.label, true)
	}
	usual := w.usual()
	return slices.DeleteFunc(chosen, func(b *bundle) bool {
		w.add(b.label, !wary && p.everywhere(b.digest))
		return w.scarce[b.lane] > usual+more(p.lanes[b.lane])
	})
}

// vouched reports whether f+1 peers hold each of the bundles that this node lacks.
func (p *pool) vouched(names []digest) bool {
	missing, _ := p.window.missing(names)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(missing, func(name digest) bool { return p.holders[name].count() <= p.faults })
}

// judge reports whether a block, whose bundles are all in the window, is one that choose could have made.
// If it is not, more may yet be heard of them. If it is, the vote should still wait so long; see relay.go.
func (p *pool) judge(names []digest) (fair bool, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w, unknown, seen := p.newWeighing(), 0, map[digest]bool{}
	for _, name := range names {
		b := p.window.describe(name)
		if b.lane >= len(p.lanes) || seen[name] {
			return false, 0
		}
		seen[name] = true
		// Its lane is known to be true only if it came down that lane, to this node or to an honest peer.
		_, cameHere := p.window.maker(name)
		if w.add(b, p.everywhere(name)); !cameHere && p.entries[name] == nil && p.holders[name].count() <= p.faults {
			unknown += b.load.bytes
		}
	}
	return unknown <= leeway && slices.Max(w.scarce) <= w.usual()+leeway, p.relayTime(w, unknown)
}
