package device

import (
	"encoding/binary"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ferrowmere.coop/tallyline/protocol"
)

// boot names this boot of the machine, and the container's offset of its clocks, if any. It is 0 if that is unknown.
var boot = sync.OnceValue(func() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel that lacks the file has no offsets.
	hash := protocol.HashOf(append(id, offsets...))
	return binary.BigEndian.Uint64(hash[:]) | 1
})

func machineUptime() Uptime {
	var t unix.Timespec
	if boot() == 0 || unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) != nil {
		return Uptime{}
	}
	return Uptime{boot(), protocol.PeriodOf(time.Duration(t.Nano()))}
}
