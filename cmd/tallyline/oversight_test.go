package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestTheRivalEntriesOfAForkAreShownDifferently(t *testing.T) {
	first := protocol.Entry{To: 7, Amount: 5_00, Time: 1_800_000_000, GrantedAt: 1_700_000_000_000}
	for field, change := range map[string]func(*protocol.Entry){
		"To":        func(e *protocol.Entry) { e.To++ },
		"Amount":    func(e *protocol.Entry) { e.Amount++ },
		"Time":      func(e *protocol.Entry) { e.Time++ },
		"Ref":       func(e *protocol.Entry) { e.Ref = "x" },
		"Refund":    func(e *protocol.Entry) { e.Refund = protocol.SpendID{Device: 1, Seq: 1} },
		"GrantedAt": func(e *protocol.Entry) { e.GrantedAt++ },
	} {
		second := first
		change(&second)
		require.NotEqual(t, describeEntry(first), describeEntry(second), field)
	}
}
