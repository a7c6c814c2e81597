package peer

import (
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stampedReader has the kernel note when each packet reaches a socket, and returns a way to read that uses the notes.
// It returns nil if the connection is no socket.
func stampedReader(conn net.Conn) func([]byte) (int, time.Duration, error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) }) != nil || err != nil {
		return nil
	}
	notes := make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{}))))
	return func(p []byte) (n int, waited time.Duration, err error) {
		noted := 0
		if closed := raw.Read(func(fd uintptr) bool {
			for err = unix.EINTR; err == unix.EINTR; {
				n, noted, _, _, err = unix.Recvmsg(int(fd), p, notes, 0)
			}
			return err != unix.EAGAIN
		}); closed != nil {
			return 0, 0, closed
		} else if err != nil {
			return 0, 0, err
		} else if n == 0 && len(p) > 0 {
			return 0, 0, io.EOF
		}
		return n, sinceStamp(notes[:noted]), nil
	}
}

// sinceStamp is the age of the time in a control message, or 0 if it has none.
func sinceStamp(notes []byte) time.Duration {
	messages, _ := unix.ParseSocketControlMessage(notes)
	for _, m := range messages {
		if m.Header.Level == unix.SOL_SOCKET && m.Header.Type == unix.SCM_TIMESTAMP && len(m.Data) >= int(unsafe.Sizeof(unix.Timeval{})) {
			return max(time.Since(time.Unix((*unix.Timeval)(unsafe.Pointer(&m.Data[0])).Unix())), 0)
		}
	}
	return 0
}
