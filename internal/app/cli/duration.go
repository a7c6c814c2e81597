package cli

import (
	"errors"
	"time"
)

// Duration is a flag for a time above zero, typed like 1m30s or as plain seconds.
type Duration time.Duration

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil {
		parsed, err = time.ParseDuration(text + "s")
	}
	if err != nil || parsed <= 0 {
		return errors.New("write a time above zero, like 30s or 2m")
	}
	*d = Duration(parsed)
	return nil
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "DURATION" }

func (d *Duration) String() string { return time.Duration(*d).String() }
