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

// queued returns the length of a listener's queue.
func queued(port net.Listener) (callers int) {
	control(port, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			callers = int(info.Unacked) // which is what that field means for a listener
		}
	})
	return callers
}

// maxFiles returns how many descriptors the process may have open, or 0 if that is not known.
func maxFiles() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return int(min(files.Cur, 1<<20))
}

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
