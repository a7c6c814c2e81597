package door

import (
	"net"

	"golang.org/x/sys/unix"
)

// gone reports whether a caller has hung up. Its greeting is still there to be
// read, so only the socket's state shows that a handshake would be for nobody.
func gone(c net.Conn) (hungUp bool) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return false
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return false
	}
	_ = socket.Control(func(fd uintptr) { // on failure the caller is simply served
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		hungUp = ready > 0
	})
	return hungUp
}
