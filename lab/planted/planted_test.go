// Package planted holds bugs to plant in copies of the system, so that the checks are seen to fail.
package planted

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

const root = "../.."

func TestEveryPlantedBugStillApplies(t *testing.T) {
	git := testbin.Need(t, "git")
	for _, folder := range []string{"lab/planted", "lab/sim/planted"} {
		patches, _ := filepath.Glob(filepath.Join(root, folder, "*.patch"))
		require.NotEmpty(t, patches, folder)
		for _, patch := range patches {
			// With no repository in sight, git cannot pass over paths as being outside this folder.
			check := exec.Command(git, "--git-dir=none", "apply", "--check", filepath.Join(folder, filepath.Base(patch)))
			check.Dir = root
			if output, err := check.CombinedOutput(); err != nil {
				t.Errorf("%s is stale; plant it afresh, and see %s/run.sh catch it:\n%s", filepath.Base(patch), folder, output)
			}
		}
	}
}
