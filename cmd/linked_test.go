// Package cmd_test checks what the shipped programs link.
package cmd_test

import (
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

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
			modules := linked(t, program, platforms)
			for _, ours := range modules[ourModule] {
				require.NotRegexp(t, forTestsOnly, ours, "%s must not be shipped in %s", ours, program)
			}
			delete(modules, ourModule)

			file := filepath.Join("testdata", filepath.Base(program)+".txt")
			if *update {
				require.NoError(t, os.WriteFile(file, []byte(listOf(modules)), 0o644))
			}
			listed, err := os.ReadFile(file)
			require.NoError(t, err)
			require.Equal(t, string(listed), listOf(modules), "if %s should link this, run `go test ./cmd -update`", program)
		})
	}
}

// linked returns a program's packages by module. It leaves out the standard library, which changes with Go's version.
func linked(t *testing.T, program string, platforms []string) map[string][]string {
	modules := map[string][]string{}
	for _, platform := range platforms {
		system, processor, _ := strings.Cut(platform, "/")
		list := exec.Command("go", "list", "-tags", "grpcnotrace", "-deps", "-f", "{{with .Module}}{{.Path}} {{$.ImportPath}}{{end}}", "../"+program)
		list.Env = append(os.Environ(), "GOOS="+system, "GOARCH="+processor, "CGO_ENABLED=0")
		list.Stderr = os.Stderr
		output, err := list.Output()
		require.NoError(t, err)
		for line := range strings.Lines(string(output)) {
			module, path, _ := strings.Cut(strings.TrimSpace(line), " ")
			modules[module] = append(modules[module], path)
		}
	}
	return modules
}

// listOf writes each module with its packages indented below it.
func listOf(modules map[string][]string) string {
	var list strings.Builder
	for _, module := range slices.Sorted(maps.Keys(modules)) {
		list.WriteString(module + "\n")
		for _, path := range slices.Compact(slices.Sorted(slices.Values(modules[module]))) {
			list.WriteString("\t." + strings.TrimPrefix(path, module) + "\n")
		}
	}
	return list.String()
}
