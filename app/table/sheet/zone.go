//go:build !js

package sheet

import "time"

// Local gives a time in the reader's zone.
func Local(t time.Time) time.Time { return t.Local() }
