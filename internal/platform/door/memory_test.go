package door

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// overTLS connects a caller to a door. The handshake is yet to come.
func overTLS(t *testing.T, d *Door) (raw net.Conn, caller *tls.Conn, stream *Stream) {
	raw, far := net.Pipe()
	stream = d.Admit(far).Requests(fixture.Must(pin.Server(fixture.Key("node"))))
	t.Cleanup(func() { raw.Close(); stream.Place.Close() })
	return raw, tls.Client(raw, &tls.Config{InsecureSkipVerify: true}), stream
}

func TestALongGreetingIsChargedForAndCutOff(t *testing.T) {
	d := ForDevices()
	raw, _, stream := overTLS(t, d)
	go func() {
		raw.Write(append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0}, make([]byte, 16<<10)...))
		raw.Close()
	}()
	_, err := stream.Read(make([]byte, 1))
	require.ErrorIs(t, err, errTooMuch)
	require.GreaterOrEqual(t, d.held, greetingBytes*parsedWeight)
	stream.Place.Close()
	require.Zero(t, d.held)
}

func TestHeadersAreChargedForUntilTheyAreDroppedAndABodyMayBeOfAnyLength(t *testing.T) {
	d := ForDevices()
	_, caller, stream := overTLS(t, d)
	go io.WriteString(caller, strings.Repeat("x", 1<<20))
	fixture.Must(io.ReadFull(stream, make([]byte, 4000)))
	require.Equal(t, 4000*parsedWeight, stream.Place.parsed)
	stream.DropHeaders()
	fixture.Must(io.ReadFull(stream, make([]byte, 1<<20-4000-10)))
	require.Equal(t, maxBuffers, d.held)
	stream.AwaitHeaders()
	fixture.Must(io.ReadFull(stream, make([]byte, 10)))
	require.Equal(t, maxBuffers+10*parsedWeight, d.held)
}

// Every place has an honest upload of the largest size, which is more than the budget has room for.
func TestInACrowdTooLargeForTheBudgetTheOldestUploadsFinishAndSmallOnesAreSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		var large, small []*Conn
		for range maxConnections - 100 {
			large = append(large, knock(d, "192.0.2.1"))
		}
		for range 100 {
			small = append(small, knock(d, "192.0.2.1"))
			small[len(small)-1].Hold(ownBodyBytes / 2)
		}
		for range 8 {
			for _, c := range large {
				c.pay(ownBodyBytes / 8)
				c.Hold(ownBodyBytes / 8)
			}
			require.LessOrEqual(t, d.held, maxMemory)
			time.Sleep(time.Second)
		}
		require.False(t, slices.ContainsFunc(small, (*Conn).gone))
		require.False(t, slices.ContainsFunc(large[:3000], (*Conn).gone))
	})
}

func TestOneLargeReplyCannotOverrunTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		for range maxMemory / ownBodyBytes {
			knock(d, "198.51.100.1").Hold(ownBodyBytes)
		}
		time.Sleep(time.Minute)
		reader := knock(d, "192.0.2.1")
		reader.Hold(8 << 20)
		require.False(t, reader.gone())
		require.LessOrEqual(t, d.held, maxMemory)
	})
}
