package cli

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

const day = 24 * time.Hour

// Duration is a flag for a time above zero, typed like 14d or 1m30s, or as plain seconds.
type Duration time.Duration

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if days, ok := strings.CutSuffix(text, "d"); ok && strings.Trim(days, "0123456789.") == "" {
		if hours, bad := time.ParseDuration(days + "h"); bad == nil && hours <= math.MaxInt64/24 {
			parsed, err = 24*hours, nil
		}
	} else if err != nil {
		parsed, err = time.ParseDuration(text + "s")
	}
	if err != nil || parsed <= 0 {
		return errors.New("write a time above zero, like 30s, 2m, 36h or 14d")
	}
	*d = Duration(parsed)
	return nil
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "DURATION" }

func (d *Duration) String() string {
	if length := time.Duration(*d); length%day != 0 {
		return length.String()
	} else if length > 0 {
		return fmt.Sprintf("%dd", length/day)
	}
	return "0" // The help shows no default for this.
}
