package order

import (
	"cmp"
	"iter"
	"slices"
)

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
// However small the part, every lane gets a bundle in.
func (p *pool) choose(part float64) (chosen []*bundle) {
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
			return chosen
		}
		s := slices.MinFunc(shares, func(a, b *share) int {
			return cmp.Compare(a.used.plus(a.left[0].load).share(), b.used.plus(b.left[0].load).share())
		})
		next := s.left[0]
		chosen, s.left, s.used, total = append(chosen, next.bundle), s.left[1:], s.used.plus(next.load), total.plus(next.load)
	}
}

// vouched reports whether f+1 peers hold each of the bundles that this node lacks.
func (p *pool) vouched(names []digest) bool {
	missing, _ := p.window.missing(names)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(missing, func(name digest) bool { return p.holders[name] <= p.faults })
}
