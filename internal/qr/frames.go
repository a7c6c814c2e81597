package qr

import (
	"fmt"
	"hash/crc32"
	"strings"
)

const (
	// frameLength keeps a symbol coarse enough for a cheap camera held at an angle.
	frameLength = 400
	// maxFrames bounds what a stranger's screen can make us keep.
	maxFrames = 128
	// frameHeader gives the frame's number, how many there are, and the whole text's checksum.
	// It uses only characters that QR packs tightly.
	frameHeader = "TLPART:%d/%d/%08X:"
)

// Split cuts text into frames of about equal length. Short text is its own
// frame, with no header, so that any scanner reads it.
func Split(text string) []string {
	count := (len(text) + frameLength - 1) / frameLength
	if count <= 1 {
		return []string{text}
	}
	sum := crc32.ChecksumIEEE([]byte(text))
	frames := make([]string, count)
	for i := range frames {
		frames[i] = fmt.Sprintf(frameHeader, i+1, count, sum) + text[i*len(text)/count:(i+1)*len(text)/count]
	}
	return frames
}

// Progress says how much of a text has been seen. Text is set once Have is Of.
type Progress struct {
	Have int    `json:"have"`
	Of   int    `json:"of"`
	Text string `json:"text,omitempty"`
}

// A Collector puts frames together again, in whatever order they are seen.
// A frame of another text starts it afresh.
type Collector struct {
	sum   uint32
	parts []string
}

// Add takes one frame.
func (c *Collector) Add(frame string) Progress {
	var number, count int
	var sum uint32
	_, err := fmt.Sscanf(frame, frameHeader, &number, &count, &sum)
	part, framed := strings.CutPrefix(frame, fmt.Sprintf(frameHeader, number, count, sum))
	if err != nil || !framed || number < 1 || number > count || count > maxFrames {
		return Progress{Have: 1, Of: 1, Text: frame}
	}
	if sum != c.sum || count != len(c.parts) {
		*c = Collector{sum: sum, parts: make([]string, count)}
	}
	c.parts[number-1] = part
	return c.progress()
}

func (c *Collector) progress() Progress {
	progress := Progress{Of: len(c.parts)}
	for _, part := range c.parts {
		if part != "" {
			progress.Have++
		}
	}
	if progress.Have < progress.Of {
		return progress
	}
	text, sum := strings.Join(c.parts, ""), c.sum
	*c = Collector{}
	if crc32.ChecksumIEEE([]byte(text)) != sum {
		return Progress{Of: progress.Of}
	}
	progress.Text = text
	return progress
}
