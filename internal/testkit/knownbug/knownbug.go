// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// inner names the test that this process was started to run unmarked.
const inner = "TALLYLINE_KNOWN_BUG"

// Shown runs the calling test in a process of its own, and passes only if it fails there, with no message that
// does not match reason. So the test fails once the bug is gone, and also if it breaks in another way.
//
// It must be the first statement of a top-level test, which reports the bug with t.Error or t.Fatal, and logs nothing else:
//
//	if knownbug.Shown(t, 419, "was paid twice") {
//		return
//	}
func Shown(t *testing.T, bug int, reason string) bool {
	t.Helper()
	if os.Getenv(inner) == t.Name() {
		return false
	}
	args := []string{"-test.v", "-test.run=^" + regexp.QuoteMeta(t.Name()) + "$", "-test.timeout=" + flag.Lookup("test.timeout").Value.String()}
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), inner+"="+t.Name())
	out, _ := cmd.CombinedOutput() // The output says more than the status does.
	switch err := judge(t.Name(), string(out), regexp.MustCompile(reason)); {
	// With CI set, a skipped test fails: see testbin.Need.
	case errors.Is(err, errSkipped) && os.Getenv("CI") == "":
		t.Skipf("bug %d: %v\n%s", bug, err, out)
	case err != nil:
		t.Errorf("bug %d: %v\n%s", bug, err, out)
	default:
		t.Logf("bug %d is still open: see journal/bugs", bug)
	}
	return true
}

var (
	errSkipped = errors.New("its test was skipped, which shows nothing")
	errGone    = errors.New("its test passes now; take the mark off, and the bug out of docs/limits.md")

	message = regexp.MustCompile(`(?m)^ +\S+\.go:\d+: (.*)$`)
)

// judge reads what `go test -v` printed for one test.
func judge(name, out string, reason *regexp.Regexp) error {
	ended := func(how string) bool { return strings.Contains(out, "--- "+how+": "+name+" (") }
	switch {
	case ended("PASS"):
		return errGone
	case ended("SKIP"):
		return errSkipped
	case !ended("FAIL") || strings.Contains(out, "\npanic: "):
		return errors.New("its test crashed")
	}
	messages := message.FindAllStringSubmatch(out, -1)
	if len(messages) == 0 {
		return errors.New("its test failed, and did not say why")
	}
	for _, m := range messages {
		if !reason.MatchString(m[1]) {
			return fmt.Errorf("its test said %q, which does not match %q", m[1], reason)
		}
	}
	return nil
}
