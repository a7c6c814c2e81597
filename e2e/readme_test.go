package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// tourPort is the README's; the test puts a free one in its place.
const tourPort = "7500"

// A step is one command of a transcript, and the lines that it prints.
type step struct {
	command string
	lines   []string
}

// transcript returns the steps in a page's console blocks.
func transcript(page string) (steps []step) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)\n```").FindAllStringSubmatch(page, -1) {
		for line := range strings.SplitSeq(block[1], "\n") {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				steps = append(steps, step{command: command})
			} else {
				steps[len(steps)-1].lines = append(steps[len(steps)-1].lines, line)
			}
		}
	}
	return steps
}

// TestReadmeTourWorksAsPrinted types the tour into one shell. In what the
// README shows, … stands for any text on that line.
func TestReadmeTourWorksAsPrinted(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	port, release, err := local.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	steps := transcript(strings.ReplaceAll(string(page), tourPort, strconv.Itoa(port)))
	if len(steps) < 10 {
		t.Fatalf("the README's tour has only %d steps", len(steps))
	}

	sh := startShell(t)
	for _, step := range steps {
		got := strings.Join(sh.run(step), "\n")
		want := strings.Join(step.lines, "\n")
		if !regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(want), "…", ".*") + "$").MatchString(got) {
			t.Fatalf("$ %s\ngot:\n%s\nwant:\n%s", step.command, got, want)
		}
	}
}

type shell struct {
	t      *testing.T
	input  *os.File
	output *os.File
	lines  *bufio.Scanner
}

func startShell(t *testing.T) *shell {
	stdin, input, inErr := os.Pipe()
	output, stdout, outErr := os.Pipe()
	if inErr != nil || outErr != nil {
		t.Fatal(inErr, outErr)
	}
	cmd := exec.Command("bash")
	cmd.Dir, cmd.Stdin, cmd.Stdout, cmd.Stderr = t.TempDir(), stdin, stdout, stdout
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(testbin.Path(t, "tallyline"))+":"+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the shell, and whatever it left running
		cmd.Wait()
	})
	return &shell{t, input, output, bufio.NewScanner(output)}
}

// run types a command and returns what it prints. One that goes on in the
// background is given time to print as many lines as the step shows.
func (s *shell) run(step step) (lines []string) {
	const prompt = "-- prompt --"
	fmt.Fprintf(s.input, "%s\necho %s\n", step.command, prompt)
	s.output.SetReadDeadline(time.Now().Add(patience))
	background := strings.HasSuffix(step.command, "&")
	for prompted := false; !prompted || background && len(lines) < len(step.lines); {
		if !s.lines.Scan() {
			s.t.Fatalf("$ %s\n%s\n%v", step.command, strings.Join(lines, "\n"), s.lines.Err())
		}
		if s.lines.Text() == prompt {
			prompted = true
		} else {
			lines = append(lines, s.lines.Text())
		}
	}
	return lines
}
