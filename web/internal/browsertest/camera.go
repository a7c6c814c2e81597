package browsertest

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/qr/film"
)

// Photograph takes screenshots until it has enough frames of the QR code on the page, and returns their files.
func (p *Page) Photograph() (files []string) {
	p.t.Helper()
	p.Until("a QR code", `() => document.querySelector(".qr canvas")`)
	frames, err := strconv.Atoi(p.Eval(`() => document.querySelector(".qr canvas").dataset.frames`))
	require.NoError(p.t, err)
	dir := p.t.TempDir()
	var seen []string
	for deadline := time.Now().Add(patience); len(files) < frames; {
		if time.Now().After(deadline) {
			p.t.Fatalf("saw %d of the code's %d frames", len(files), frames)
		}
		if picture := p.photographCode(); picture != nil && !slices.Contains(seen, string(picture)) {
			seen = append(seen, string(picture))
			files = append(files, filepath.Join(dir, fmt.Sprint(len(files), ".png")))
			require.NoError(p.t, os.WriteFile(files[len(files)-1], picture, 0o644))
		}
	}
	return files
}

// photographCode returns nil if the page was drawn again meanwhile.
func (p *Page) photographCode() []byte {
	p.t.Helper()
	code, err := p.tab.Timeout(patience).Element(".qr canvas")
	require.NoError(p.t, err)
	shape, err := code.Shape()
	if err != nil || shape.Box() == nil {
		return nil
	}
	box := shape.Box()
	scrolled, err := strconv.ParseFloat(p.Eval(`() => scrollY`), 64)
	require.NoError(p.t, err)
	const inset = 6 // leaves out the rounded corners
	clip := &proto.PageViewport{X: box.X + inset, Y: scrolled + box.Y + inset, Width: box.Width - 2*inset, Height: box.Height - 2*inset, Scale: 1}
	picture, err := p.tab.Screenshot(false, &proto.PageCaptureScreenshot{Clip: clip})
	require.NoError(p.t, err)
	if still, err := code.Eval(`() => this.isConnected`); err != nil || !still.Value.Bool() {
		return nil
	}
	return picture
}

// film is the video that the browser plays, in a loop, as its camera. Without it there is no camera.
func (b *Browser) film() string { return filepath.Join(b.dir, "camera.y4m") }

// PointCameraAt makes the camera show these photographs in turn. With none, it shows a blank wall.
// A camera that is open sees the change.
func (b *Browser) PointCameraAt(photographs ...string) {
	b.t.Helper()
	b.Film(5, max(1, len(photographs)), func(n int) *image.Gray {
		wall := image.NewGray(image.Rect(0, 0, film.Width, film.Height))
		copy(wall.Pix, bytes.Repeat([]byte{150}, len(wall.Pix)))
		if photographs == nil {
			return wall
		}
		content, err := os.ReadFile(photographs[n])
		require.NoError(b.t, err)
		picture, err := png.Decode(bytes.NewReader(content))
		require.NoError(b.t, err)
		return holdUp(picture, wall)
	})
}

// Film makes the camera show so many pictures, in a loop. It writes over the last film, which an open camera is still reading.
func (b *Browser) Film(perSecond, pictures int, picture func(n int) *image.Gray) {
	b.t.Helper()
	const marker, pixels = "FRAME\n", film.Width * film.Height
	header := fmt.Sprintf("YUV4MPEG2 W%d H%d F%02d:1 Ip A1:1 C420jpeg\n", film.Width, film.Height, perSecond)
	noColour := bytes.Repeat([]byte{128}, pixels/2)
	file, err := os.OpenFile(b.film(), os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(b.t, err)
	defer file.Close()
	require.NoError(b.t, file.Truncate(int64(len(header)+pictures*(len(marker)+pixels+len(noColour)))))
	_, err = file.WriteString(header)
	for n := 0; n < pictures && err == nil; n++ {
		_, err = file.Write(slices.Concat([]byte(marker), picture(n).Pix, noColour))
	}
	require.NoError(b.t, err)
}

// holdUp puts a picture in the middle of the view as a hand would: a little askew, and with less contrast.
func holdUp(picture image.Image, view *image.Gray) *image.Gray {
	const skew = 0.08
	shift := view.Rect.Size().Sub(picture.Bounds().Size()).Div(2)
	for y := range view.Rect.Dy() {
		for x := range view.Rect.Dx() {
			dx, dy := skew*float64(y-view.Rect.Dy()/2), -skew*float64(x-view.Rect.Dx()/2)
			from := image.Pt(int(float64(x)+dx), int(float64(y)+dy)).Sub(shift)
			if from.In(picture.Bounds()) {
				grey := color.GrayModel.Convert(picture.At(from.X, from.Y)).(color.Gray)
				view.SetGray(x, y, color.Gray{Y: 50 + grey.Y/3*2})
			}
		}
	}
	return view
}
