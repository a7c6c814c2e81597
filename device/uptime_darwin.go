package device

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ferrowmere.coop/tallyline/protocol"
)

// boot names this boot of the machine. It is 0 if that is unknown.
var boot = sync.OnceValue(func() uint64 {
	id, err := unix.Sysctl("kern.bootsessionuuid")
	if err != nil || id == "" {
		return 0
	}
	hash := protocol.HashOf([]byte(id))
	return binary.BigEndian.Uint64(hash[:]) | 1
})

// machineUptime reads the raw clock, which on macOS runs during sleep. The plain one is worked out from the date.
func machineUptime() Uptime {
	var t unix.Timespec
	if boot() == 0 || unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t) != nil {
		return Uptime{}
	}
	return Uptime{boot(), protocol.PeriodOf(time.Duration(t.Nano()))}
}
