package door

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallerThatReadsNothingLeavesLittleInTheKernel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer caller.Close()
	require.NoError(t, caller.(*net.TCPConn).SetReadBuffer(4096))
	place, err := Listener{listener, ForDevices()}.Accept()
	require.NoError(t, err)
	defer place.Close()

	require.NoError(t, place.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	taken, _ := place.Write(make([]byte, 8<<20))
	require.Less(t, taken, 256<<10)
}
