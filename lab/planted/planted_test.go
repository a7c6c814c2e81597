// Package planted holds bugs to plant in copies of the system, so that the checks are seen to fail.
package planted

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

var patchedFile = regexp.MustCompile(`(?m)^\+\+\+ b/(\S+)`)

func TestEveryPlantedBugStillApplies(t *testing.T) {
	eachPatch(t, func(t *testing.T, patch string) { plant(t, patch) })
}

func TestLong_EveryPlantedBugCompiles(t *testing.T) {
	eachPatch(t, func(t *testing.T, patch string) {
		copies, overlay := plant(t, patch), filepath.Join(t.TempDir(), "overlay.json")
		text, _ := json.Marshal(map[string]any{"Replace": copies})
		require.NoError(t, os.WriteFile(overlay, text, 0o600))
		args := []string{"build", "-overlay", overlay}
		for original := range copies {
			args = append(args, filepath.Dir(original))
		}
		output, err := exec.Command("go", args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

func eachPatch(t *testing.T, test func(t *testing.T, patch string)) {
	for _, pattern := range []string{"*.patch", "../sim/planted/*.patch"} {
		patches, _ := filepath.Glob(pattern)
		require.NotEmpty(t, patches, pattern)
		for _, patch := range patches {
			t.Run(filepath.Base(patch), func(t *testing.T) { test(t, patch) })
		}
	}
}

// plant applies a patch to copies of its files, and returns their paths by those of the originals.
// The test reads each file itself, so Go's cache of results notices when one changes.
func plant(t *testing.T, patch string) map[string]string {
	text, err := os.ReadFile(patch)
	require.NoError(t, err)
	dir, copies := t.TempDir(), map[string]string{}
	for _, match := range patchedFile.FindAllStringSubmatch(string(text), -1) {
		original, _ := filepath.Abs(filepath.Join("../..", match[1]))
		copies[original] = filepath.Join(dir, match[1])
		source, err := os.ReadFile(original)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Dir(copies[original]), 0o700))
		require.NoError(t, os.WriteFile(copies[original], source, 0o600))
	}
	// With no repository in sight, git cannot pass over paths as being outside this folder.
	apply := exec.Command(testbin.Need(t, "git"), "--git-dir=none", "apply")
	apply.Dir, apply.Stdin = dir, bytes.NewReader(text)
	output, err := apply.CombinedOutput()
	require.NoError(t, err, "the patch is stale; plant it afresh, and see run.sh catch it:\n%s", output)
	return copies
}
