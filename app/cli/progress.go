package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// A Progress tells the standard error stream how far a long command has come. On a terminal it
// keeps one line up to date, and elsewhere it adds a line now and then. A quick command shows nothing.
type Progress struct {
	mu       sync.Mutex
	to       io.Writer
	terminal bool
	every    time.Duration
	last     time.Time
	width    int // of the line on the terminal
}

// NewProgress starts the clock. Call End before printing anything else.
func NewProgress() *Progress {
	p := &Progress{to: os.Stderr, terminal: term.IsTerminal(int(os.Stderr.Fd())), every: 10 * time.Second, last: time.Now()}
	if p.terminal {
		p.every = 500 * time.Millisecond
	}
	return p
}

// Show says that so much of a step is done. It is cheap enough to call for every block.
func (p *Progress) Show(step string, done, total int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.last) < p.every {
		return
	}
	p.last = time.Now()
	line := fmt.Sprintf("%s: %d%%", step, min(max(100*done/max(total, 1), 0), 100))
	if !p.terminal {
		fmt.Fprintln(p.to, line)
		return
	}
	p.width = max(p.width, len(line))
	fmt.Fprintf(p.to, "\r%-*s", p.width, line)
}

// End wipes the terminal's line.
func (p *Progress) End() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.width > 0 {
		fmt.Fprintf(p.to, "\r%*s\r", p.width, "")
	}
}
