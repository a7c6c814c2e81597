package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestAReleaseHasWhatTheRunbookUses(t *testing.T) {
	source := os.DirFS("../..")
	for _, pattern := range shipped {
		require.NotEmpty(t, must(fs.Glob(source, pattern)), pattern)
	}
	files := documents(source)
	for _, name := range regexp.MustCompile(`deploy/[\w.-]*\w`).FindAllString(string(files["docs/operations.md"]), -1) {
		require.Equal(t, name != "deploy/smtp-password", files[name] != nil, name)
	}
}

func TestEveryLinkInAReleaseLeadsToAFileInIt(t *testing.T) {
	files := documents(os.DirFS("../.."))
	require.Contains(t, string(files["README.md"]), "](docs/wallet.md)")
	for page, text := range files {
		for _, link := range regexp.MustCompile(`\]\(([^)#:\s]+)[)#]`).FindAllSubmatch(text, -1) {
			require.True(t, path.Ext(page) != ".md" || files[path.Join(path.Dir(page), string(link[1]))] != nil, "%s links to %s", page, link[1])
		}
	}
}

func TestAReleaseLeavesThePasswordBehind(t *testing.T) {
	require.Empty(t, documents(fstest.MapFS{"deploy/smtp-password": {}, "deploy/smtp-password.yml": {}}))
}
