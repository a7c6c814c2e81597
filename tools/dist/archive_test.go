package main

import (
	"io/fs"
	"os"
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

func TestAReleaseLeavesThePasswordBehind(t *testing.T) {
	require.Empty(t, documents(fstest.MapFS{"deploy/smtp-password": {}, "deploy/smtp-password.yml": {}}))
}
