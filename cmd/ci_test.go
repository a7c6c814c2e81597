package cmd_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testsOf lists the module's tests as "./folder Name", for a build with some tags.
func testsOf(t *testing.T, tags string) (tests []string) {
	list := exec.Command("go", "list", "-find", "-tags", tags, "-f", "{{range .TestGoFiles}}{{$.Dir}}/{{.}}\n{{end}}{{range .XTestGoFiles}}{{$.Dir}}/{{.}}\n{{end}}", "./...")
	root, err := filepath.Abs("..")
	require.NoError(t, err)
	list.Dir = root
	files, err := list.Output()
	require.NoError(t, err)
	declaration := regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	for file := range strings.FieldsFuncSeq(string(files), func(r rune) bool { return r == '\n' }) {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		for _, match := range declaration.FindAllStringSubmatch(string(text), -1) {
			tests = append(tests, "."+strings.TrimPrefix(filepath.Dir(file), root)+" "+match[1])
		}
	}
	return tests
}

// `go test` passes if its pattern matches nothing, so a test that was renamed, or moved behind !race, would be lost without a word.
func TestCIRunsEveryTestThatTheRaceDetectorLeavesOut(t *testing.T) {
	script, err := os.ReadFile("../.ci/run")
	require.NoError(t, err)
	all, run := testsOf(t, ""), testsOf(t, "race")
	for _, step := range regexp.MustCompile(`(?m)^\tplain (.*) -run '?([^' \n]+)`).FindAllStringSubmatch(string(script), -1) {
		for pattern := range strings.SplitSeq(step[2], "|") {
			before, wanted := len(run), regexp.MustCompile(pattern)
			for _, test := range all {
				if folder, name, _ := strings.Cut(test, " "); slices.Contains(strings.Fields(step[1]), folder) && wanted.MatchString(name) {
					run = append(run, test)
				}
			}
			require.Greater(t, len(run), before, "in .ci/run, %s matches no test", pattern)
		}
	}
	require.Empty(t, slices.DeleteFunc(all, func(test string) bool { return slices.Contains(run, test) }), "no step of .ci/run has these")
}
