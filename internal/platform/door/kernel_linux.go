package door

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent keeps the kernel from taking more than it can send. Otherwise a caller could stop reading
// until megabytes had gathered there, which no door counts, and then have them flood the uplink at once.
func LimitUnsent(conn net.Conn) { setOption(conn, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 16<<10) }

// limitUnread fixes the memory in which the kernel keeps what has arrived, or it would grow to megabytes
// for a caller that sends fast. Callers in a listener's queue have the listener's.
func limitUnread(socket any, bytes int) {
	setOption(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, bytes/2) // Linux doubles it
	setOption(socket, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes)
}

// LimitQueue fixes the length of a listener's queue. Go asks for the longest that the machine
// allows, and a stranger could fill that with more than the machine has room for.
func LimitQueue(port net.Listener) { control(port, func(fd int) { unix.Listen(fd, maxQueued) }) }

func setOption(socket any, level, option, value int) {
	control(socket, func(fd int) { unix.SetsockoptInt(fd, level, option, value) })
}

func control(socket any, change func(fd int)) {
	if real, ok := socket.(syscall.Conn); ok {
		if raw, err := real.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { change(int(fd)) })
		}
	}
}
