package peer

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsent keeps the kernel from taking more than it can send. Otherwise a peer could stop reading
// until megabytes had gathered there, and then have them all flood the uplink at once.
func limitUnsent(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*quantum) })
		}
	}
}
