package sheet

import (
	"syscall/js"
	"time"
)

// Local gives a time in the reader's zone. It asks the browser, since Go there knows only today's offset, and not that of a date across a change of the clocks.
func Local(t time.Time) time.Time {
	minutesWest := js.Global().Get("Date").New(t.UnixMilli()).Call("getTimezoneOffset").Int()
	return t.In(time.FixedZone("", -minutesWest*60))
}
