package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const scene = "TALLYLINE_KNOWN_BUG_SCENE"

// TestAMarkedTest does what TestAMarkedTestPassesOnlyIfItFailsForItsReason asks. Run alone, it shows its bug.
func TestAMarkedTest(t *testing.T) {
	if Shown(t, 0, "paid twice") {
		return
	}
	switch os.Getenv(scene) {
	case "fixed":
	case "skipped":
		t.Skip("paid twice")
	case "silent":
		t.Fail()
	case "another reason":
		t.Fatal("the port is taken")
	case "two reasons":
		t.Error("paid twice")
		t.Error("the port is taken")
	case "panic":
		t.Error("paid twice")
		panic("paid twice")
	default:
		t.Fatal("the bill was paid twice")
	}
}

func TestAMarkedTestPassesOnlyIfItFailsForItsReason(t *testing.T) {
	for does, want := range map[string]string{
		"fixed": "passes now", "skipped": "was skipped", "silent": "did not say why",
		"another reason": "does not match", "two reasons": "does not match", "panic": "crashed",
	} {
		cmd := exec.Command(os.Args[0], "-test.run=^TestAMarkedTest$")
		cmd.Env = append(os.Environ(), scene+"="+does, "CI=true")
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: want a failure that says %q, got %v:\n%s", does, want, err, out)
		}
	}
}
