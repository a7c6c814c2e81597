package door

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestACallerThatReadsNothingLeavesLittleInTheKernel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	require.NoError(t, caller.(*net.TCPConn).SetReadBuffer(4096))
	place, err := ForDevices().Listen(listener).Accept()
	require.NoError(t, err)
	defer place.Close()

	require.NoError(t, place.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	taken, _ := place.Write(make([]byte, 8<<20))
	require.Less(t, taken, 256<<10)
}

func TestACallerThatIsNotReadLeavesLittleInTheKernel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := ForDevices().Listen(listener)
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	flood := func() (delivered int) {
		require.NoError(t, caller.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		taken, _ := caller.Write(make([]byte, 8<<20))
		raw, _ := caller.(*net.TCPConn).SyscallConn()
		raw.Control(func(fd uintptr) { delivered, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		return taken - delivered
	}
	require.Less(t, flood(), 32<<10, "in the queue")

	place, err := port.Accept()
	require.NoError(t, err)
	defer place.Close()
	go func() { // Reading fast is what makes the kernel's buffer grow.
		caller.SetWriteDeadline(time.Time{})
		caller.Write(make([]byte, 32<<20))
	}()
	_, err = io.CopyN(io.Discard, place, 16<<20)
	require.NoError(t, err)
	time.Sleep(100 * time.Millisecond)
	var unread int
	raw, _ := place.(*Conn).Conn.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	require.Less(t, unread, 128<<10, "with a place")
}

// Only root can let a queue be longer than the door's, so this one starts shorter.
func TestTheDoorAndNotTheMachineSetsTheLengthOfAPortsQueue(t *testing.T) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	listener, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	length := func() (most int) {
		control(listener, func(fd int) {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			most = int(info.Sacked) // which is where a listener gives it
		})
		return most
	}
	allowed := length()
	control(listener, func(fd int) { require.NoError(t, unix.Listen(fd, 1)) })
	ForDevices().Listen(listener)
	require.Equal(t, min(allowed, 4096), length())
}
