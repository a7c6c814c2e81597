// Package film makes the pictures that a hand-held camera would take of QR codes on another phone's screen, for tests.
package film

import (
	"image"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/app/qr"
)

// The camera is a cheap phone's, with a view 65° wide and a shutter that rolls down the picture.
const (
	Width, Height = 1280, 960
	PerSecond     = 30

	focalLength = 1000.0 // pixels
	readout     = 25 * time.Millisecond
	exposure    = 10 * time.Millisecond
	grain       = 4 // grey levels

	black, white = 45, 205
)

// A Scene is how the two phones are held during one scan.
type Scene struct {
	Span  float64 // of the code with its margin, in pixels, if it were square on
	Tilt  float64 // degrees away from square on
	Blur  float64 // standard deviation, in pixels
	Glare float64 // grey levels that a reflection adds at its middle
	Lost  float64 // the share of the screen's frames that cannot be read in any picture

	seed       uint64
	axis, roll float64
	start      time.Duration // how long the screen had been showing frames
	sway       [6]float64    // the phases of the hands' movements
	backdrop   []uint8
	noise      []float32
}

// Market returns one of the scenes that a scan must cope with. A code 6 cm wide is held 11 to 17 cm away.
func Market(seed uint64) *Scene {
	random := rand.New(rand.NewPCG(seed, 0))
	between := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	s := &Scene{
		Span: between(350, 550), Tilt: min(25, between(5, 30)), Blur: between(0.8, 1.6), Glare: between(60, 160), Lost: 1.0 / 3,
		seed: seed, axis: between(0, 2*math.Pi), roll: between(0, 2*math.Pi), start: time.Duration(between(0, 3e9)),
		backdrop: slices.Repeat([]uint8{120}, Width*Height), noise: make([]float32, 2*Width*Height),
	}
	for i := range s.sway {
		s.sway[i] = between(0, 2*math.Pi)
	}
	for range 300 { // the things on a stall
		x, y, width, grey := random.IntN(Width), random.IntN(Height), 4+random.IntN(120), uint8(between(20, 230))
		for row := range min(4+random.IntN(120), Height-y) {
			copy(s.backdrop[(y+row)*Width+x:], slices.Repeat([]uint8{grey}, min(width, Width-x)))
		}
	}
	for i := range s.noise {
		s.noise[i] = float32(grain * random.NormFloat64())
	}
	return s
}

// A Screen returns the symbol that is on show as frame n.
type Screen func(n int) qr.Symbol

// Showing returns the screen that shows a text as the wallet does. The text must not be too long for that.
func Showing(text string) Screen {
	fountain, _ := qr.NewFountain(text)
	return func(n int) qr.Symbol {
		symbol, _ := qr.Draw(fountain.Frame(n))
		return symbol
	}
}

// Picture returns the camera's nth picture of a screen.
func (s *Scene) Picture(screen Screen, n int) *image.Gray {
	at := s.start + time.Duration(n)*time.Second/PerSecond
	frame := int(at / qr.FrameTime)
	before, after := s.seen(screen, frame), s.seen(screen, frame+1)
	toScreen := s.pose(at)
	glareU, glareV := 0.4*s.swing(at, 3, 0.31), 0.4*s.swing(at, 4, 0.23)
	light := make([]float32, Width*Height)
	for y := range Height {
		closes := at + readout*time.Duration(y)/Height + exposure
		late := min(max(float32(closes-time.Duration(frame+1)*qr.FrameTime)/float32(exposure), 0), 1)
		for x := range Width {
			u, v := toScreen(float64(x), float64(y))
			if light[y*Width+x] = float32(s.backdrop[y*Width+x]); math.Abs(u) < 0.6 && math.Abs(v) < 0.75 {
				fromGlare := ((u-glareU)*(u-glareU) + (v-glareV)*(v-glareV)) / (0.18 * 0.18)
				light[y*Width+x] = (1-late)*shade(before, u, v) + late*shade(after, u, v) + float32(s.Glare/(1+fromGlare*fromGlare))
			}
		}
	}
	light = blur(blur(light, s.Blur, 1), s.Blur, Width)
	picture, noise := image.NewGray(image.Rect(0, 0, Width, Height)), s.noise[n*7919%len(light):]
	for i := range picture.Pix {
		picture.Pix[i] = uint8(min(max(light[i]+noise[i], 0), 255))
	}
	return picture
}

// seen spoils the middle of a frame that is lost. A reader still finds it, and spends its time on it.
func (s *Scene) seen(screen Screen, frame int) qr.Symbol {
	symbol, random := screen(frame), rand.New(rand.NewPCG(s.seed, uint64(1+frame)))
	if random.Float64() < s.Lost {
		symbol.Dark = slices.Clone(symbol.Dark)
		for i := 9 * symbol.Size; i < len(symbol.Dark)-9*symbol.Size; i++ {
			symbol.Dark[i] = uint8(random.IntN(2))
		}
	}
	return symbol
}

// swing goes from -1 to 1 and back, so many times a second.
func (s *Scene) swing(at time.Duration, movement int, perSecond float64) float64 {
	return math.Sin(s.sway[movement] + 2*math.Pi*perSecond*at.Seconds())
}

// pose returns where the ray through a pixel meets the screen, on which the code reaches from -0.5 to 0.5.
func (s *Scene) pose(at time.Duration) func(x, y float64) (u, v float64) {
	middleX, middleY := Width/2+90*s.swing(at, 0, 0.17), Height/2+70*s.swing(at, 1, 0.21)
	sinAxis, cosAxis := math.Sincos(s.axis)
	sinRoll, cosRoll := math.Sincos(s.roll + 0.05*s.swing(at, 2, 0.4))
	sinTilt, cosTilt := math.Sincos(s.Tilt * math.Pi / 180)
	return func(x, y float64) (u, v float64) {
		x, y = x-middleX, y-middleY
		along, across := x*cosAxis+y*sinAxis, y*cosAxis-x*sinAxis
		depth := 1 / (s.Span * (cosTilt - across*sinTilt/focalLength))
		along, across = along*cosTilt*depth, across*depth
		return along*cosRoll + across*sinRoll, across*cosRoll - along*sinRoll
	}
}

// shade is the screen's light at a place. Around the code's margin the page is dark.
func shade(symbol qr.Symbol, u, v float64) float32 {
	side := float64(symbol.Size + 2*qr.Margin)
	x, y := int((u+0.5)*side)-qr.Margin, int((v+0.5)*side)-qr.Margin
	if math.Abs(u) >= 0.5 || math.Abs(v) >= 0.5 || min(x, y) >= 0 && max(x, y) < symbol.Size && symbol.Dark[y*symbol.Size+x] == 1 {
		return black
	}
	return white
}

// blur is a Gaussian blur between pixels that are step apart.
func blur(light []float32, sigma float64, step int) []float32 {
	reach := int(math.Ceil(2.5 * sigma))
	blurred := make([]float32, len(light))
	for d := -reach; d <= reach; d++ {
		weight := float32(math.Exp(-float64(d*d)/(2*sigma*sigma)) / (sigma * math.Sqrt(2*math.Pi)))
		to := blurred[reach*step : len(light)-reach*step]
		for i, value := range light[(reach+d)*step:][:len(to)] {
			to[i] += weight * value
		}
	}
	return blurred
}
