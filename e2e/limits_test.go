package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

var (
	listedBug   = regexp.MustCompile(`(?m)^- \*\*\[Bug (\d+)\]`)
	listedLimit = regexp.MustCompile(`(?m)^- \*\*\[Limit (\d+)\]`)
	markedBug   = regexp.MustCompile(`knownbug\.Shown\(t, (\d+),`)
)

func bugsIn(path string, mention *regexp.Regexp) (numbers []string) {
	for _, match := range mention.FindAllSubmatch(fixture.Must(os.ReadFile(path)), -1) {
		numbers = append(numbers, string(match[1]))
	}
	return numbers
}

// bugsWith returns the numbers of the journal's bugs that have a status.
func bugsWith(status string) (numbers []string) {
	for _, page := range fixture.Must(filepath.Glob("../journal/bugs/*.md")) {
		if strings.HasPrefix(string(fixture.Must(os.ReadFile(page))), "Status: "+status) {
			number, _, _ := strings.Cut(filepath.Base(page), "-")
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestThePageOfLimitsListsEveryOpenBug(t *testing.T) {
	open, limits, earlier := bugsWith("open"), bugsWith("limit"), bugsWith("earlier release")
	require.ElementsMatch(t, open, bugsIn("../docs/limits.md", listedBug), "the open pages of journal/bugs, and the bugs in docs/limits.md")
	require.ElementsMatch(t, limits, bugsIn("../docs/limits.md", listedLimit), "the limits in journal/bugs, and those in docs/limits.md")
	require.Subset(t, bugsIn("../README.md", regexp.MustCompile(`\((\d+)\)`)), open, "the README lacks an open bug")
	require.Subset(t, bugsIn("../CHANGELOG.md", regexp.MustCompile(`\[bug (\d+)\]`)), earlier, "the changelog lacks a fault of an earlier release")
	listed := slices.Concat(open, limits, earlier)

	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			require.Subset(t, listed, bugsIn(path, markedBug), "%s marks a bug that no document lists", path)
		}
		return nil
	}))
}
