// Package cmd_test checks what the shipped programs link, and that CI leaves out no test.
package cmd_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// -update saves editing the lists by hand. It is off since the test would then accept any import. Turn it on after a deliberate
// one, and read the difference. journal/binary-size.md says why the lists are checked.
var update = flag.Bool("update", false, "rewrite the lists in testdata")

const ourModule = "ferrowmere.coop/tallyline"

var (
	linux   = []string{"linux/amd64", "linux/arm64"}
	browser = []string{"js/wasm"}
)

// shipped has each program that members or operators run, by its folder, with the platforms that it is built for.
var shipped = map[string][]string{
	"cmd/tallyline":      linux,
	"cmd/tallyline-node": linux,
	"web/cmd/wallet":     browser,
	"web/cmd/console":    browser,
}

// forTestsOnly matches our packages that hold faults, lies, known keys or tools.
var forTestsOnly = regexp.MustCompile(`/(lab|story|bench|tools|testkit|testbin|fixture|\w+test)(/|$)`)

func TestShippedProgramsLinkOnlyListedPackagesAndNoneOfTheLab(t *testing.T) {
	for program, platforms := range shipped {
		t.Run(filepath.Base(program), func(t *testing.T) {
			var outside []string
			for _, line := range linked(t, program, platforms) {
				if ours, ok := strings.CutPrefix(line, ourModule+" "); ok {
					require.False(t, forTestsOnly.MatchString(strings.TrimSpace(ours)), "%s must not link %s", program, ours)
				} else {
					outside = append(outside, line)
				}
			}
			holdToList(t, program, outside)
		})
	}
}

// A machine holds hundreds of these processes, and they stand for devices. So the list has our own packages too.
func TestTheLabsDevicesLinkOnlyListedPackagesAndNoneOfANode(t *testing.T) {
	const program = "cmd/tallyline-lab-worker"
	lines := linked(t, program, linux)
	for _, line := range lines {
		if ours, ok := strings.CutPrefix(line, ourModule+" ./internal/"); ok {
			require.True(t, strings.HasPrefix(ours, "platform/"), "%s must not link internal/%s", program, ours)
		}
	}
	holdToList(t, program, lines)
}

func holdToList(t *testing.T, program string, lines []string) {
	file := filepath.Join("testdata", filepath.Base(program)+".txt")
	if *update {
		require.NoError(t, os.WriteFile(file, []byte(strings.Join(lines, "")), 0o644))
	}
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	if listed := slices.Collect(strings.Lines(string(text))); !slices.Equal(listed, lines) {
		t.Errorf("%s now links:\n%sand no longer links:\n%sIf that is right, run `go test ./cmd -update`.",
			program, without(lines, listed), without(listed, lines))
	}
}

// linked returns a sorted line for each of a program's packages: the module, and the package's folder in it.
// It leaves out the standard library, which changes with Go's version.
func linked(t *testing.T, program string, platforms []string) (lines []string) {
	const format = `{{with .Module}}{{.Path}} .{{slice $.ImportPath (len .Path)}}{{end}}`
	for _, platform := range platforms {
		system, processor, _ := strings.Cut(platform, "/")
		list := exec.Command("go", "list", "-tags", "grpcnotrace", "-deps", "-f", format, "../"+program)
		list.Env = append(os.Environ(), "GOOS="+system, "GOARCH="+processor, "CGO_ENABLED=0")
		list.Stderr = os.Stderr
		output, err := list.Output()
		require.NoError(t, err)
		lines = slices.AppendSeq(lines, strings.Lines(string(output)))
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func without(lines, others []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) }), "")
}
