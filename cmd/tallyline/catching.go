package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// printCatching says how far a device has got with the history that it lacks, if it lacks any.
func printCatching(w io.Writer, c *sales.Catching) {
	if c != nil {
		fmt.Fprintf(w, "History incomplete: payments from %s or earlier are still to be fetched, so a paid bill may seem owed. The next sync goes on, after the %s so far.\n",
			when(c.BackTo), counted(c.Fetched, "line"))
	}
}

// showLines returns a function that prints now and then how far a long read has got.
func showLines() func(lines int, reached time.Time) {
	shown := time.Now()
	return func(lines int, reached time.Time) {
		if time.Since(shown) >= backlogEvery && lines > 0 {
			shown = time.Now()
			fmt.Fprintf(os.Stderr, "Still fetching history: %s, as far as %s.\n", counted(lines, "line"), when(reached))
		}
	}
}

// counting shows how far a history has got.
func counting(history lines) lines {
	return func(yield func(protocol.Line, error) bool) {
		show, count := showLines(), 0
		for line, err := range history {
			if err == nil {
				show(count, line.Confirmed.Std())
			}
			if count++; !yield(line, err) {
				return
			}
		}
	}
}
