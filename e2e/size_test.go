package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// A template can call any method by name, so a program that runs one keeps every exported method: 20 MB in the node.
func TestTheLinkerCanDropTheNodesUnusedMethods(t *testing.T) {
	node, err := os.ReadFile(testbin.Path(t, "tallyline-node"))
	require.NoError(t, err)
	require.False(t, bytes.Contains(node, []byte("text/template.(*state).evalField")),
		"the node can run a template; `go build -ldflags=-dumpdep` shows what leads to it")
}
