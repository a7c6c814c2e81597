package mempool

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
)

// This file says what may go in a block. If a Byzantine node has sent a bundle to only some nodes, the honest ones must
// relay it to the rest over their own uplinks while everyone waits. So a block may have only a little of such bundles.

// leeway limits two things in a block. Of bundles that some peer lacks, a lane may have this many bytes more than the
// usual lane has (see usual). And a proposer may add this many bytes of bundles that no honest node is known to hold.
var leeway = bundle.Max.Bytes

// A weighing is how many bytes each lane has in a block, and how many of those some peer may lack.
type weighing struct{ all, scarce []int }

func (p *lanes) newWeighing() weighing {
	return weighing{make([]int, len(p.all)), make([]int, len(p.all))}
}

func (w weighing) add(b bundle.Label, everywhere bool) {
	if w.all[b.Lane] += b.Load.Bytes; !everywhere {
		w.scarce[b.Lane] += b.Load.Bytes
	}
}

// usual is the most that a lane has, leaving out the f largest, which may be liars'.
func (w weighing) usual() int { return usualOf(w.all) }

func usualOf(lanes []int) int {
	return slices.Sorted(slices.Values(lanes))[len(lanes)-1-(len(lanes)-1)/3]
}

// usualCommands is how many commands the usual lane has in a block.
func (p *lanes) usualCommands(names []bundle.Digest) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	commands := make([]int, len(p.all))
	for _, name := range names {
		if e := p.entries[name]; e != nil {
			commands[e.Lane] += e.Load.Commands
		}
	}
	return usualOf(commands)
}

// proposable yields the bundles of a lane that this node would propose. It needs the lock held.
func (p *lanes) proposable(lane int) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, e := range p.affordable(lane) {
			if p.available(e.Digest) && !yield(e) {
				return
			}
		}
	}
}

// choose fills a part of a block, always taking next from the lane that has had least of it.
// However small the part, every lane gets a bundle in. A wary proposer takes nothing to be everywhere.
func (p *lanes) choose(part float64, wary bool) (chosen []*bundle.Bundle) {
	type share struct {
		left []*entry
		used bundle.Load
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	shares := make([]*share, len(p.all))
	for i := range shares {
		shares[i] = &share{left: slices.Collect(p.proposable(i))}
	}
	for total := (bundle.Load{}); ; {
		shares = slices.DeleteFunc(shares, func(s *share) bool {
			return len(s.left) == 0 || !total.Plus(s.left[0].Load).Within(bundle.MaxBlock) ||
				s.used.Bundles > 0 && total.Share() >= part
		})
		if len(shares) == 0 {
			// The first cut may lower what is usual. The second cannot, as no bundle is larger than the leeway.
			return p.trim(p.trim(chosen, wary, (*lane).leeway), wary, func(*lane) int { return leeway })
		}
		s := slices.MinFunc(shares, func(a, b *share) int {
			return cmp.Compare(a.used.Plus(a.left[0].Load).Share(), b.used.Plus(b.left[0].Load).Share())
		})
		next := s.left[0]
		chosen, s.left, s.used, total = append(chosen, next.Bundle), s.left[1:], s.used.Plus(next.Load), total.Plus(next.Load)
	}
}

// trim cuts each lane off where its scarce bytes pass the usual lane's size by more than more allows.
func (p *lanes) trim(chosen []*bundle.Bundle, wary bool, more func(*lane) int) []*bundle.Bundle {
	w := p.newWeighing()
	for _, b := range chosen {
		w.add(b.Label, true)
	}
	usual := w.usual()
	return slices.DeleteFunc(chosen, func(b *bundle.Bundle) bool {
		w.add(b.Label, !wary && p.everywhere(b.Digest))
		return w.scarce[b.Lane] > usual+more(p.all[b.Lane])
	})
}

// vouched reports whether f+1 peers hold each of the bundles that this node lacks.
func (p *lanes) vouched(names []bundle.Digest) bool {
	missing, _ := p.log.Missing(names)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(missing, func(name bundle.Digest) bool { return p.holders[name].count() <= p.faults })
}

// judge reports whether a block, whose bundles are all in the block log, is one that choose could have made. If it is
// not, later announcements may change the answer. If it is, the vote should still be put off by wait; see relay.go.
func (p *lanes) judge(names []bundle.Digest) (fair bool, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w, unknown, seen := p.newWeighing(), 0, map[bundle.Digest]bool{}
	for _, name := range names {
		b := p.log.Describe(name)
		if b.Lane >= len(p.all) || seen[name] {
			return false, 0
		}
		seen[name] = true
		// Its lane is known to be true only if it came down that lane, to this node or to an honest peer.
		_, cameHere := p.log.Maker(name)
		if w.add(b, p.everywhere(name)); !cameHere && p.entries[name] == nil && p.holders[name].count() <= p.faults {
			unknown += b.Load.Bytes
		}
	}
	return unknown <= leeway && slices.Max(w.scarce) <= w.usual()+leeway, p.relayTime(w, unknown)
}
