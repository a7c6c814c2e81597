package qr

import (
	"cmp"
	"image"
	"math"
	"math/cmplx"
	"slices"
)

// A place in a picture is x+yi, in pixels.
type place = complex128

// A view is a picture, with the mean grey of each cell of it.
type view struct {
	pix                   []uint8
	width, height, stride int
	greys                 []int // of the cells, row by row
	columns               int
}

const cell = 16 // pixels

func newView(picture *image.Gray) *view {
	v := &view{pix: picture.Pix, width: picture.Rect.Dx(), height: picture.Rect.Dy(), stride: picture.Stride}
	v.columns = divideUp(v.width, cell)
	v.greys = make([]int, v.columns*divideUp(v.height, cell))
	for i := range v.greys {
		left, top, sum := i%v.columns*cell, i/v.columns*cell, 0
		for y := range cell { // one pixel of each row and each column stands for all
			sum += int(v.pix[min(top+y, v.height-1)*v.stride+min(left+5*y%cell, v.width-1)])
		}
		v.greys[i] = sum/cell - 6 // a little darker, or a plain wall's grain would be a pattern
	}
	return v
}

// localMeans returns, for each value of a table, the mean of those within reach of it.
func localMeans(values []int, columns, reach int) []int {
	rows, stride := len(values)/max(columns, 1), columns+1
	above, means := make([]int, stride*(rows+1)), make([]int, len(values)) // the sum of all that is above and to the left
	for y := range rows {
		for x := range columns {
			above[(y+1)*stride+x+1] = values[y*columns+x] + above[y*stride+x+1] + above[(y+1)*stride+x] - above[y*stride+x]
		}
	}
	for y := range rows {
		top, bottom := max(y-reach, 0), min(y+reach+1, rows)
		for x := range columns {
			left, right := max(x-reach, 0), min(x+reach+1, columns)
			sum := above[bottom*stride+right] - above[bottom*stride+left] - above[top*stride+right] + above[top*stride+left]
			means[y*columns+x] = sum / ((bottom - top) * (right - left))
		}
	}
	return means
}

// grey returns the light at a place, from the four pixels around it. Outside the picture it is white.
func (v *view) grey(p place) float64 {
	x, y := real(p), imag(p)
	if !(x >= 0 && y >= 0 && x < float64(v.width-1) && y < float64(v.height-1)) {
		return 255
	}
	at, right, down := v.pix[int(y)*v.stride+int(x):], x-float64(int(x)), y-float64(int(y))
	return (1-down)*((1-right)*float64(at[0])+right*float64(at[1])) + down*((1-right)*float64(at[v.stride])+right*float64(at[v.stride+1]))
}

// A finder is one of the three nested squares at a symbol's corners. Any line through its
// middle is dark, light, dark, light and dark, for 1, 1, 3, 1 and 1 squares.
type finder struct {
	middle    place
	square    float64 // roughly how many pixels wide one of the symbol's squares is here
	threshold float64
}

// maxFinders bounds the work that a picture full of them can cause.
const maxFinders = 24

// finders looks along every third row, and judges each pixel against the cells within reach. This loop is most of a scan's time.
func (v *view) finders(found []finder, reach int) []finder {
	thresholds := localMeans(v.greys, v.columns, reach)
	for y := 0; y < v.height && len(found) < maxFinders; y += 3 {
		row, thresholds := v.pix[y*v.stride:][:v.width], thresholds[y/cell*v.columns:]
		var edges [6]float64
		wasDark := false
		for x := 0; x < len(row); x++ {
			if threshold := thresholds[uint(x)/cell]; int(row[x]) < threshold != wasDark {
				edges = [6]float64{edges[1], edges[2], edges[3], edges[4], edges[5], float64(x) - 0.5}
				if wasDark = !wasDark; !wasDark && spacedAsFinder(&edges) {
					found = v.addFinder(found, finder{complex((edges[2]+edges[3])/2, float64(y)), squareOf(&edges), float64(threshold)})
				}
			}
		}
	}
	return found
}

// Blur and glare make dark bands thinner. So widths are measured between edges of the same kind, which move together.
func squareOf(edges *[6]float64) float64 { return (edges[4] - edges[0] + edges[5] - edges[1]) / 12 }

func spacedAsFinder(edges *[6]float64) bool {
	square := squareOf(edges)
	for i, squares := range [4]float64{2, 4, 4, 2} {
		if math.Abs(edges[i+2]-edges[i]-squares*square) > 0.4*square+0.5 {
			return false
		}
	}
	return square > 1.5
}

// addFinder adds a candidate, if it is new and looks like a finder in every direction.
func (v *view) addFinder(found []finder, f finder) []finder {
	if len(found) >= maxFinders {
		return found
	}
	for _, known := range found {
		if cmplx.Abs(known.middle-f.middle) < 3*known.square {
			return found
		}
	}
	narrowest := math.Inf(1)
	for _, direction := range []place{1i, 1, (1 + 1i) / math.Sqrt2, (1 - 1i) / math.Sqrt2} {
		var ok bool
		if f, ok = v.cross(f, direction); !ok {
			return found
		}
		narrowest = min(narrowest, f.square)
	}
	f.square = narrowest
	return append(found, f)
}

// cross measures a finder along a line through it, and moves its middle to the middle of that line.
func (v *view) cross(f finder, direction place) (finder, bool) {
	back, backOK := v.edges(f, -direction)
	on, onOK := v.edges(f, direction)
	edges := [6]float64{-back[2], -back[1], -back[0], on[0], on[1], on[2]}
	f.middle += direction * complex((edges[1]+edges[2]+edges[3]+edges[4])/4, 0)
	f.square = squareOf(&edges)
	return f, backOK && onOK && spacedAsFinder(&edges)
}

// edges returns how far from a finder's middle its three edges are, to a fraction of a pixel.
func (v *view) edges(f finder, direction place) (at [3]float64, ok bool) {
	count, before := 0, v.grey(f.middle)-f.threshold
	if before >= 0 {
		return at, false
	}
	for distance := 1.0; distance < 7*f.square && count < len(at); distance++ {
		now := v.grey(f.middle+direction*complex(distance, 0)) - f.threshold
		if now < 0 != (before < 0) {
			at[count] = distance - now/(now-before)
			count++
		}
		before = now
	}
	return at, count == len(at)
}

// corners are a symbol's finders: top left, top right and bottom left.
type corners struct {
	origin, right, down finder
	oddness             float64
}

// likelyCorners returns the few sets of three finders that are most like the corners of a square.
func likelyCorners(finders []finder) (sets []corners) {
	for i, origin := range finders {
		for j, right := range finders {
			for k, down := range finders {
				if i == j || j == k || i == k {
					continue
				}
				turn := (down.middle - origin.middle) / (right.middle - origin.middle) // a quarter turn, i, if square on
				sizes := max(origin.square, right.square, down.square) / min(origin.square, right.square, down.square)
				if oddness := cmplx.Abs(turn-1i) + (sizes-1)/2; oddness < 1 {
					sets = append(sets, corners{origin, right, down, oddness})
				}
			}
		}
	}
	slices.SortFunc(sets, func(a, b corners) int { return cmp.Compare(a.oddness, b.oddness) })
	return sets[:min(len(sets), 4)]
}
