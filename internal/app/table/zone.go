//go:build !js

package table

import "time"

func local(t time.Time) time.Time { return t.Local() }
