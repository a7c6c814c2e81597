package main

import (
	"bytes"
	"cmp"
	"fmt"
	"image"
	"image/draw"
	_ "image/jpeg" // photographs of QR codes
	"image/png"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/device"
)

const (
	pixelsPerSquare = 6
	maxImagePixels  = 100e6
	maxImageBytes   = 128 << 20
)

type qrOptions struct {
	screen bool
	file   string
}

func qrFlags(cmd *cobra.Command) *qrOptions {
	o := new(qrOptions)
	cmd.Flags().BoolVar(&o.screen, "qr", false, "draw it as QR codes in the terminal")
	cmd.Flags().StringVar(&o.file, "qr-file", "", "save it as a QR code in this PNG `FILE` (numbered files, if it takes several)")
	return o
}

// shown is a text that is passed to another device.
type shown struct {
	Files []string `json:"qr_files,omitempty"`
	// Short says that the codes have a receipt without its stretches, which did not fit.
	Short bool `json:"qr_short,omitzero"`
	text  string
	codes []qr.Symbol
}

func (o *qrOptions) draw(text string) (s shown, err error) {
	s.text = text
	if (o.screen || o.file != "") && !qr.Fits(text) {
		text = device.WithoutStretches(text)
		s.Short = text != s.text
	}
	if o.screen {
		if s.codes, err = symbols(text); err != nil {
			return s, err
		}
	}
	if o.file != "" {
		s.Files, err = saveCodes(o.file, text)
	}
	return s, err
}

// tryDraw only warns of a failure. It is for a payment that is already saved:
// a member who saw an error would pay again.
func (o *qrOptions) tryDraw(text string) shown {
	s, err := o.draw(text)
	if err != nil {
		slog.Warn("the payment is saved, but its QR code is not; try `tallyline receipt`", "error", err)
	}
	return s
}

// symbols draws just enough frames to carry a text.
func symbols(text string) (codes []qr.Symbol, err error) {
	fountain, err := qr.NewFountain(text)
	if err != nil {
		return nil, err
	}
	for n := range fountain.Needed {
		code, err := qr.Draw(fountain.Frame(n))
		if err != nil {
			return nil, err
		}
		codes = append(codes, code)
	}
	return codes, nil
}

// saveCodes prefers one dense code to several, since a file needs no steady camera.
func saveCodes(path, text string) (files []string, err error) {
	code, err := qr.Draw(text)
	codes := []qr.Symbol{code}
	if err != nil {
		if codes, err = symbols(text); err != nil {
			return nil, err
		}
	}
	for i, code := range codes {
		name := path
		if len(codes) > 1 {
			name = fmt.Sprintf("%s-%d.png", strings.TrimSuffix(path, ".png"), i+1)
		}
		var picture bytes.Buffer
		if err := png.Encode(&picture, code.Image(pixelsPerSquare)); err != nil {
			return nil, err
		}
		if err := os.WriteFile(name, picture.Bytes(), 0o644); err != nil {
			return nil, err
		}
		files = append(files, name)
	}
	return files, nil
}

func (s shown) Text(w io.Writer) {
	for i, code := range s.codes {
		if len(s.codes) > 1 {
			fmt.Fprintf(w, "Code %d of %d:\n", i+1, len(s.codes))
		}
		printCode(w, code)
	}
	if len(s.Files) > 0 {
		fmt.Fprintln(w, "Saved as", strings.Join(s.Files, " "))
	}
	if s.Short {
		fmt.Fprintln(w, "The whole receipt is too long for QR codes. With these alone, the payee may not be paid until this device syncs.\nPass on this text as well, and the payee's own signal is enough:")
	}
	if s.Short || len(s.Files)+len(s.codes) == 0 {
		fmt.Fprintln(w, s.text)
	}
}

// printCode draws two squares to a character, black on white whatever the terminal's colours.
func printCode(w io.Writer, code qr.Symbol) {
	picture := code.Image(1)
	size := picture.Bounds().Dx()
	for y := 0; y < size; y += 2 {
		var line strings.Builder
		for x := range size {
			halves := 0
			for half := range min(2, size-y) {
				if picture.GrayAt(x, y+half).Y == 0 {
					halves |= 1 << half
				}
			}
			line.WriteString([]string{" ", "▀", "▄", "█"}[halves])
		}
		fmt.Fprintf(w, "\x1b[30;107m%s\x1b[0m\n", &line)
	}
}

func isImageName(name string) bool {
	return slices.Contains([]string{".png", ".jpg", ".jpeg"}, strings.ToLower(filepath.Ext(name)))
}

// scan returns the text that the QR codes in some images make up.
func scan(paths ...string) (string, error) {
	var frames qr.Collector
	var progress qr.Progress
	var first string
	for _, path := range paths {
		picture, err := readImage(path)
		if err != nil {
			return "", err
		}
		frame, found := qr.FindEitherWay(picture)
		if !found {
			return "", cli.Errorf("bad_image", "no QR code can be read in %s; take a sharper picture, or use the text", path)
		}
		if first = cmp.Or(first, frame); !qr.SameText(first, frame) {
			return "", cli.Usagef("%s and %s show different things, so neither was used; run the command once for each", paths[0], path)
		}
		if progress.Text == "" {
			progress = frames.Add(frame)
		}
	}
	if progress.Text != "" {
		return progress.Text, nil
	}
	return "", cli.Errorf("bad_image", "these are %d of %d QR codes; name the images of them all", progress.Have, progress.Of)
}

func readImage(path string) (*image.Gray, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxImageBytes))
	if err != nil {
		return nil, err
	}
	errBad := cli.Errorf("bad_image", "%s is not a PNG or JPEG image, or is too large", path)
	size, _, err := image.DecodeConfig(bytes.NewReader(data))
	if err != nil || float64(size.Width)*float64(size.Height) > maxImagePixels {
		return nil, errBad
	}
	picture, _, err := image.Decode(bytes.NewReader(data))
	if err != nil {
		return nil, errBad
	}
	grey := image.NewGray(picture.Bounds())
	draw.Draw(grey, grey.Rect, picture, grey.Rect.Min, draw.Src)
	return grey, nil
}
