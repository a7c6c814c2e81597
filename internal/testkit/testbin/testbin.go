// Package testbin gives tests the programs that they drive: Tallyline's own
// commands, freshly built, and outside ones such as Chromium.
package testbin

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

const module = "ferrowmere.coop/tallyline"

// built is the folder in which make has just built the commands, once for all packages.
// Under a plain `go test` it is empty, and each package builds its own in dir.
// Set it only to commands that were just built, or tests run stale ones.
var built = os.Getenv("TALLYLINE_TEST_BIN")

var dir string

// Main runs the tests of a package that calls Path, and then removes what was built.
func Main(m *testing.M) {
	var err error
	if dir, err = os.MkdirTemp("", "tallyline-bin-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	m.Run()
}

// build takes the same steps as make, so the apps inside tallyline-node are never stale.
var build = sync.OnceValue(func() error {
	for _, args := range [][]string{{"generate", module + "/web"}, {"build", "-tags", "grpcnotrace", "-o", dir, module + "/cmd/..."}} {
		if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("go %s: %w\n%s", args[0], err, output)
		}
	}
	return nil
})

// Path returns where one of Tallyline's commands is. They are all in one folder.
func Path(t testing.TB, command string) string {
	t.Helper()
	if built != "" {
		return filepath.Join(built, command)
	}
	if err := build(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, command)
}

// Need returns the path of an outside program, which may go by several names.
// Without it the test is skipped, except in CI, where it fails.
func Need(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	// CI keeps a missing program from hiding a test. It is unset so that Go alone can run the tests;
	// set it where all are installed.
	if os.Getenv("CI") != "" {
		t.Fatalf("%s is not installed, and CI may skip no test", names[0])
	}
	t.Skipf("%s is not installed", names[0])
	return ""
}
