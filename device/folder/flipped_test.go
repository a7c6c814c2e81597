// Under the race detector this takes over 40 GB, so CI runs it without.
//go:build !race

package folder

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"testing"
)

// The start of a page has what no checksum covers: its count of rows, and the numbers of other pages.
func TestLong_NoFlippedBitCostsATillAReceipt(t *testing.T) {
	var trials sync.WaitGroup // which mostly wait for the disk
	for bit := range 8 {
		till := newBusyTill(t)
		trials.Go(func() {
			for at := range bytes.TrimRight(till.table, "\x00") {
				if at%os.Getpagesize() < 48 || at%41 == 0 && at%8 == bit {
					till.outlasts(t, fmt.Sprintf("bit %d of byte %d", bit, at), func(table []byte) { table[at] ^= 1 << bit })
				}
			}
		})
	}
	trials.Wait()
}
