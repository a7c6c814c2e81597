package qr

import (
	"image"
	"testing"
	"time"
)

// Every three finders are compared, so maxFinders must hold within one long row too.
// The wallet reads a picture file whose short side is small at its full size, on the thread that also pays.
func TestAStripOfFindersTakesNoLongerThanAnyOtherPicture(t *testing.T) {
	const scale, pitch = 2, 8 // pixels to a square, and squares from one finder to the next
	strip := image.NewGray(image.Rect(0, 0, 16000, 11*scale))
	for i := range strip.Pix {
		x, y := i%strip.Stride/scale%pitch-1, i/strip.Stride/scale-2
		if ring := max(x-3, 3-x, y-3, 3-y); ring == 2 || ring > 3 {
			strip.Pix[i] = 0xff
		}
	}
	if found := len(newView(strip).finders(nil, 2)); found > 2*maxFinders {
		t.Errorf("%d finders are kept, and so %d sets of three compared", found, found*found*found)
	}
	began := time.Now()
	Find(strip)
	if took := time.Since(began); took > 2*time.Second {
		t.Errorf("a picture with fewer pixels than a camera's took %s", took)
	}
}
