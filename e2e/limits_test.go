package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

var (
	listedBug = regexp.MustCompile(`(?m)^- \*\*\[Bug (\d+)\]`)
	markedBug = regexp.MustCompile(`knownbug\.Shown\(t, (\d+),`)
)

func bugsIn(path string, mention *regexp.Regexp) (numbers []string) {
	for _, match := range mention.FindAllSubmatch(fixture.Must(os.ReadFile(path)), -1) {
		numbers = append(numbers, string(match[1]))
	}
	return numbers
}

func TestThePageOfLimitsListsEveryOpenBug(t *testing.T) {
	var open []string
	for _, page := range fixture.Must(filepath.Glob("../journal/bugs/*.md")) {
		if strings.HasPrefix(string(fixture.Must(os.ReadFile(page))), "Status: open") {
			number, _, _ := strings.Cut(filepath.Base(page), "-")
			open = append(open, number)
		}
	}
	listed := bugsIn("../docs/limits.md", listedBug)
	require.ElementsMatch(t, open, listed, "the open pages of journal/bugs, and the bugs in docs/limits.md")

	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			require.Subset(t, listed, bugsIn(path, markedBug), "%s marks a bug that docs/limits.md lacks", path)
		}
		return nil
	}))
}
