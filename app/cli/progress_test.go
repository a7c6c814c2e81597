package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongCommandShowsItsProgress(t *testing.T) {
	for terminal, want := range map[bool]string{false: "Reading: 40%\nReading: 80%\n", true: "\rReading: 40%\rReading: 80%\r            \r"} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			p := &Progress{to: &out, terminal: terminal, every: 10 * time.Second, last: time.Now()}
			for done := range int64(25) {
				p.Show("Reading", done, 25)
				time.Sleep(time.Second)
			}
			p.End()
			require.Equal(t, want, out.String())
		})
	}
}
