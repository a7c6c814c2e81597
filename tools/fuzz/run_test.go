// Package fuzz has the script that runs each fuzzer for `make fuzz`.
package fuzz

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFuzzerPassesIfOnlyItsTimeRanOut(t *testing.T) {
	for said, passes := range map[string]bool{
		"    context deadline exceeded\n":                                                      true,
		"    fuzz_test.go:12: context deadline exceeded\n":                                     false,
		"    context deadline exceeded\n    Failing input written to testdata/fuzz/FuzzIt/1\n": false,
		"    fuzzing process hung or terminated unexpectedly: exit status 2\n":                 false,
		"": false,
	} {
		fake := filepath.Join(t.TempDir(), "go")
		output := "fuzz: elapsed: 5m0s, execs: 9 (1/sec)\n--- FAIL: FuzzIt (300.10s)\n" + said + "FAIL\nexit status 1\nFAIL\tpackage\t300.1s"
		require.NoError(t, os.WriteFile(fake, []byte("echo '"+output+"'; exit 1"), 0o600))
		out, err := exec.Command("./run", "sh "+fake, "5m", "./package", "FuzzIt").CombinedOutput()
		require.Equal(t, passes, err == nil, "after %q: %s", said, out)
	}
}
