package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// bindSource dials from the given address. The port is left for connect to
// choose, which needs it to be free only for this pair of addresses.
func bindSource(dialer *net.Dialer, source net.IP) {
	dialer.LocalAddr = &net.TCPAddr{IP: source}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
	}
}
