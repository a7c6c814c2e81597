package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailuresAreShownAndTestsAreRankedByTheirOwnTime(t *testing.T) {
	var out strings.Builder
	passed, err := run(strings.NewReader(`make: a plain line
{"Action":"build-output","Output":"the compiler's word\n"}
{"Action":"attr","Package":"p","Test":"Queued","Key":"queued","Value":"1m30s"}
{"Action":"output","Package":"p","Test":"Queued","Output":"not shown\n"}
{"Action":"pass","Package":"p","Test":"Queued","Elapsed":100}
{"Action":"output","Package":"p","Test":"Bad","Output":"=== RUN   Bad\n"}
{"Action":"output","Package":"p","Test":"Bad","Output":"why it failed\n"}
{"Action":"attr","Package":"p","Test":"Bad","Key":"long-wait","Value":"40 s of 90"}
{"Action":"fail","Package":"p","Test":"Bad","Elapsed":50}
{"Action":"output","Package":"p","Test":"Hung","Output":"panic: test timed out\n"}
{"Action":"output","Package":"p","Output":"FAIL p\n"}
{"Action":"fail","Package":"p","Elapsed":200}
`), &out)
	require.NoError(t, err)
	require.False(t, passed)
	require.Equal(t, `make: a plain line
the compiler's word
why it failed
panic: test timed out
FAIL p

The slowest packages:
   200 s  p

The slowest tests, less their wait for a turn:
    50 s  p Bad
    10 s  p Queued
     0 s  p Hung

Waits that used over a third of their limit:
p Bad: 40 s of 90

FAILED: p Bad
why it failed

FAILED: p
FAIL p
`, out.String())
}
