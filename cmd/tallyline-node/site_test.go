package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestASiteComesWithAWarningUntilAQuorumServesBrowsers(t *testing.T) {
	committee := &protocol.Committee{Nodes: make([]protocol.Node, 7)}
	for serving := range committee.Nodes {
		var text strings.Builder
		siteWritten{"site", webWarning(committee)}.Text(&text)
		require.Equal(t, serving < 5, strings.Contains(text.String(), "WARNING"), text.String())
		committee.Nodes[serving].Web = "https://mill.example.org"
	}
}
