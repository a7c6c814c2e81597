package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyWhatATestNoticesCountsAsKilled(t *testing.T) {
	mutants, err := mutate("testdata/purse", 2, regexp.MustCompile("^$"))
	require.NoError(t, err)
	var out strings.Builder
	report(&out, "purse", mutants)
	require.Equal(t, `testdata/purse/purse.go:5: survived: "amount <= balance" with <
testdata/purse/purse.go:5: survived: "amount <= balance" always true
testdata/purse/purse.go:11: uncovered: "min(a, b)" without a
testdata/purse/purse.go:11: uncovered: "min(a, b)" without b
purse: 42.9% killed, 3 of 7; 2 survived, 2 uncovered, 0 stalled
`, strings.ReplaceAll(out.String(), "`", `"`))
}
