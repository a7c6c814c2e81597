package qr

import (
	"math"
	"math/cmplx"

	"rsc.io/qr/coding"
)

// A grid says where in a picture each of a symbol's squares is, in perspective.
type grid struct {
	size                int
	origin, right, down place // the middles of the finders
	// How far from the camera the other two finders are, if the first is 1 away.
	rightDepth, downDepth float64
}

func sizeOf(version coding.Version) int { return 17 + 4*int(version) }

// at returns the middle of the square in column x and row y. The first finder's middle is in column 3 and row 3.
func (g *grid) at(x, y float64) place {
	u, v := (x-3)/float64(g.size-7), (y-3)/float64(g.size-7)
	origin, right, down := 1-u-v, u*g.rightDepth, v*g.downDepth
	sum := origin + right + down
	return complex((origin*real(g.origin)+right*real(g.right)+down*real(g.down))/sum, (origin*imag(g.origin)+right*imag(g.right)+down*imag(g.down))/sum)
}

// fitGrid guesses a symbol's size and perspective from its finders, and then corrects both by its other fixed patterns.
func (v *view) fitGrid(c corners) (best grid, plausible bool) {
	across, rightDepth := v.measure(c.origin, c.right)
	below, downDepth := v.measure(c.origin, c.down)
	guess := coding.Version(math.Round(((across+below)/2 + 7 - 17) / 4))
	bestContrast := 0.0
	for version := max(guess-1-guess/16, coding.MinVersion); version <= min(guess+1+guess/16, coding.MaxVersion); version++ {
		g := grid{sizeOf(version), c.origin.middle, c.right.middle, c.down.middle, rightDepth, downDepth}
		if contrast := v.timing(&g); contrast > bestContrast {
			best, bestContrast = g, contrast
		}
	}
	if best.size > sizeOf(1) { // the smallest has no alignment pattern
		v.align(&best)
	}
	return best, best.size > 0
}

// measure returns how many squares apart two finders are, and how much further from the camera the second is.
// Along a line that recedes, the squares shrink with the square of their depth.
func (v *view) measure(a, b finder) (squares, depth float64) {
	distance := cmplx.Abs(b.middle - a.middle)
	direction := (b.middle - a.middle) / complex(distance, 0)
	for _, f := range []*finder{&a, &b} {
		if measured, ok := v.cross(*f, direction); ok {
			*f = measured
		}
	}
	return distance / math.Sqrt(a.square*b.square), math.Sqrt(a.square / b.square)
}

// timing returns the contrast along the two lines of alternate squares that join the finders.
func (v *view) timing(g *grid) (contrast float64) {
	for i := 8.0; i < float64(g.size-9); i += 2 {
		contrast += v.grey(g.at(i+1, 6)) - v.grey(g.at(i, 6)) + v.grey(g.at(6, i+1)) - v.grey(g.at(6, i))
	}
	return contrast / float64(g.size-17)
}

// align finds the alignment pattern near the fourth corner, and sets the depths that put it there.
func (v *view) align(g *grid) {
	middle := float64(g.size - 7)
	found := g.at(middle, middle)
	right, down := g.at(middle+1, middle)-found, g.at(middle, middle+1)-found
	for _, search := range []struct{ reach, step float64 }{{4, 0.5}, {0.375, 0.125}} {
		around, best := found, math.Inf(-1)
		for y := -search.reach; y <= search.reach; y += search.step {
			for x := -search.reach; x <= search.reach; x += search.step {
				p := around + complex(x, 0)*right + complex(y, 0)*down
				if likeness := v.likeAlignment(p, right, down) - x*x - y*y; likeness > best { // of equals, the nearest
					found, best = p, likeness
				}
			}
		}
	}
	// Seen from the pattern, the three finders balance when each has its weight in at.
	share := (middle - 3) / float64(g.size-7)
	a, b, c := g.origin-found, g.right-found, g.down-found
	area := func(p, q place) float64 { return imag(cmplx.Conj(p) * q) }
	scale := (1 - 2*share) / share / area(b, c)
	g.rightDepth, g.downDepth = scale*area(c, a), scale*area(a, b)
}

// likeAlignment is highest at a dark square in a light ring in a dark ring.
func (v *view) likeAlignment(p, right, down place) float64 {
	likeness := -4 * v.grey(p)
	for _, d := range [...]place{right, down, right + down, right - down} {
		likeness += 1.5*(v.grey(p+d)+v.grey(p-d)) - v.grey(p+2*d) - v.grey(p-2*d)
	}
	return likeness
}

// sample reads the squares. Each is judged against those around it, which undoes glare,
// and again against the four that touch it, which undoes blur.
func (v *view) sample(g grid) Symbol {
	greys := make([]int, g.size*g.size)
	for i := range greys {
		greys[i] = int(v.grey(g.at(float64(i%g.size), float64(i/g.size))))
	}
	symbol := Symbol{Size: g.size, Dark: make([]byte, len(greys))}
	for i, mean := range localMeans(greys, g.size, 3) {
		sharpened := 8 * (greys[i] - mean)
		if x := i % g.size; x > 0 && x < g.size-1 && i >= g.size && i < len(greys)-g.size {
			sharpened += 4*mean - greys[i-1] - greys[i+1] - greys[i-g.size] - greys[i+g.size]
		}
		if sharpened < 0 {
			symbol.Dark[i] = 1
		}
	}
	return symbol
}
