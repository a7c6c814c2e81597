package cmd_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node shares only the form of a call with the client. The same rule keeps all of internal/ below the client, which imports some of it.
func TestNoPartOfANodeOrOfInternalImportsTheClientsPolicy(t *testing.T) {
	list := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "../internal/...")
	list.Stderr = os.Stderr
	output, err := list.Output()
	require.NoError(t, err)
	require.Contains(t, string(output), ourModule+"/internal/node ")

	shared := []string{"protocol", "client/wire", "client/transport"}
	for line := range strings.Lines(string(output)) {
		packages := strings.Fields(line)
		for _, imported := range packages[1:] {
			if ours, ok := strings.CutPrefix(imported, ourModule+"/"); ok && !strings.HasPrefix(ours, "internal/") && !slices.Contains(shared, ours) {
				t.Errorf("%s depends on %s. Outside internal/, it may depend only on %v.", packages[0], ours, shared)
			}
		}
	}
}
