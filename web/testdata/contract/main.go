//go:build js

// Command contract holds the browser's ordered store to its contract, for rows_test.go.
package main

import (
	"errors"
	"fmt"
	"syscall/js"

	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/web/internal/bridge"
)

func main() {
	var failures error
	key := make([]byte, 32)
	for name, check := range orderedtest.Contract {
		a, errA := bridge.OpenWithRows(name)
		b, errB := bridge.OpenWithRows(name)
		err := errors.Join(errA, errB)
		if err == nil {
			err = check(a.Rows(key), b.Rows(key))
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
		}
	}
	js.Global().Set("outcome", fmt.Sprint("failures: ", failures))
}
