// Command tallyline-lab-worker plays devices for tallyline-lab, which starts it. It is
// a program of its own so that it links no node, and a machine can hold hundreds of them.
package main

import (
	"context"
	"fmt"
	"os"

	"ferrowmere.coop/tallyline/internal/platform/hugepage"
	"ferrowmere.coop/tallyline/lab/fleet"
)

func main() {
	if len(os.Args) > 1 {
		fmt.Fprintln(os.Stderr, "tallyline-lab starts this program itself. Keep the two in one folder.")
		os.Exit(2)
	}
	go hugepage.Keep(context.Background())
	fleet.Serve(os.Stdin, os.Stdout)
}
