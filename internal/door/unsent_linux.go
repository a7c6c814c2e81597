package door

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsent keeps the kernel from taking more than it can send. Otherwise a caller could stop reading
// until megabytes had gathered there, which no door counts, and then have them flood the uplink at once.
func LimitUnsent(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 16<<10) })
		}
	}
}
