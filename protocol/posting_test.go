package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func FuzzPosting(f *testing.F) {
	run := NewSegment(7, 3, Hash{}, []Entry{fixture.Spend(2, 150), {Kind: Surrender}, fixture.Spend(99, 1)})
	for _, p := range []Posting{{Height: 4, Account: 1, Run: run, Accounts: 3}, {Height: 5, Account: 1, Advance: -20}} {
		f.Add(p.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p, rest, err := ReadPosting(b)
		if err != nil {
			return
		}
		_ = slices.Collect(p.Lines())
		if again := append(p.Append(nil), rest...); !bytes.Equal(again, b) {
			t.Fatalf("%x was accepted, but its encoding is %x", b, again)
		}
	})
}
