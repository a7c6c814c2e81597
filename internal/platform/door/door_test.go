package door

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// from is a connection that claims to come from an address.
type from struct {
	net.Conn
	address string
}

func (f from) RemoteAddr() net.Addr        { return &net.TCPAddr{IP: net.ParseIP(f.address)} }
func (f from) Read(p []byte) (int, error)  { return len(p), nil }
func (f from) Write(p []byte) (int, error) { return len(p), nil }
func (f from) Close() error                { return nil }

// knock brings a caller to a door. If it is turned away, it is gone.
func knock(d *Door, address string) *Conn {
	c, _ := d.enter(from{address: address}, false)
	return c
}

func (c *Conn) gone() bool { return c.ctx.Err() != nil }

// attackers are the ways to have addresses: for each, the nth, and that of an honest caller.
var attackers = map[string]struct {
	address func(n int) string
	honest  string
}{
	"one address":         {func(int) string { return "198.51.100.1" }, "192.0.2.1"},
	"the same address":    {func(int) string { return "192.0.2.1" }, "192.0.2.1"},
	"the same carrier":    {func(n int) string { return fmt.Sprintf("192.0.%d.%d", n%256, n/256%256) }, "192.0.2.1"},
	"every IPv6 in a /48": {func(n int) string { return fmt.Sprintf("2001:db8:1:%x::1", n%65536) }, "2001:db8:2::1"},
	"every IPv6 in a /32": {func(n int) string { return fmt.Sprintf("2001:db8:%x::1", n%65536) }, "192.0.2.1"},
	"a network for each":  {func(n int) string { return fmt.Sprintf("%d.%d.0.1", 1+n/256%128, n%256) }, "192.0.2.1"},
}

func againstEachAttacker(t *testing.T, test func(t *testing.T, attacker func(int) string, honest string)) {
	for name, a := range attackers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, a.address, a.honest) })
		})
	}
}

func TestTheLargestSyncArrivesOverASlowLinkAmidStalledUploads(t *testing.T) {
	const tick, perTick = 100 * time.Millisecond, 250 // 20 kbit/s
	againstEachAttacker(t, func(t *testing.T, attacker func(int) string, address string) {
		d, n := ForDevices(), 0
		attack := func(connections int) {
			for range connections {
				c := knock(d, attacker(n))
				if n++; n%16 == 0 || n < 3000 {
					c.pay(protocol.MaxCommandBytes)
					c.Hold(protocol.MaxCommandBytes)
				}
			}
			time.Sleep(tick)
		}
		attack(2 * maxConnections)
		honest := knock(d, address)
		for ; honest.gone(); honest = knock(d, address) {
			if attack(100); n > 10*maxConnections {
				t.Fatal("the honest caller never got in")
			}
		}
		for sent := 0; sent < ownBodyBytes-perTick; sent += perTick {
			attack(20)
			honest.Read(make([]byte, perTick))
			honest.Hold(perTick)
			if honest.gone() || d.held > maxConnections*ownBodyBytes || len(d.conns) > maxConnections {
				t.Fatalf("after %d bytes: closed %v, with %d connections holding %d bytes", sent, honest.gone(), len(d.conns), d.held)
			}
		}
	})
}

func TestCallersThatKeepARequestUnderWayCannotHoldEveryPlace(t *testing.T) {
	againstEachAttacker(t, func(t *testing.T, attacker func(int) string, honest string) {
		d := ForDevices()
		for n := range maxConnections {
			c := knock(d, attacker(n))
			c.Serving()() // and never reads the answer
			c.Serving()
		}
		time.Sleep(connectionGrace)
		if knock(d, honest).gone() {
			t.Error("the honest caller was turned away")
		}
	})
}

func TestAFullDoorLetsADeviceFinishItsSyncButNotStayOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(1, sourceShare, 0, connectionGrace)
		device := knock(d, "192.0.2.1")
		for answers := 1; answers <= syncRequests+1; answers++ {
			done := device.Serving()
			time.Sleep(2 * connectionGrace)
			device.Earn(1)
			done()
			device.Idle()
			time.Sleep(time.Second)
			require.Equal(t, answers <= syncRequests, knock(d, "192.0.2.2").gone())
		}
	})
}

func TestOnlyAnAnswerThatWasEarnedPaysForAPlace(t *testing.T) {
	for earned, stays := range map[int]bool{0: false, 40_000: false, 400_000: true} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoor(1, 1, 1, time.Second)
			c := knock(d, "192.0.2.1")
			c.Serving()()
			c.Earn(earned)
			for range 60 {
				c.Write(make([]byte, 4000))
				time.Sleep(time.Second)
			}
			if knock(d, "192.0.2.1"); c.gone() == stays {
				t.Errorf("after a minute of replies, of which %d bytes were earned: closed %v", earned, c.gone())
			}
		})
	}
}

func TestAnAttackerWithBandwidthKeepsOutNobodyFromAnotherNetwork(t *testing.T) {
	for _, name := range []string{"one address", "every IPv6 in a /48", "every IPv6 in a /32"} {
		synctest.Test(t, func(t *testing.T) {
			a, d := attackers[name], ForDevices()
			for n := range maxConnections {
				c := knock(d, a.address(n))
				c.pay(ownBodyBytes)
				c.Hold(ownBodyBytes)
			}
			honest := knock(d, a.honest)
			for range protocol.MaxCommandBytes/3*4/1024 + 1 { // the largest request, in base64
				honest.Hold(1024)
			}
			if honest.gone() {
				t.Errorf("%s: the honest caller was closed", name)
			}
		})
	}
}

func TestAnHonestCrowdDoesNotCloseItsOwnConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(3, 1, 1, time.Second)
		beingServed, answered, new := knock(d, "192.0.2.1"), knock(d, "192.0.2.1"), knock(d, "192.0.2.1")
		beingServed.Serving()
		if !knock(d, "192.0.2.1").gone() {
			t.Error("a caller was closed within its grace")
		}
		answered.Serving()()
		answered.Idle()
		later := knock(d, "192.0.2.1")
		if !answered.gone() || later.gone() {
			t.Error("the caller that had had its turn did not make way")
		}
		time.Sleep(time.Hour)
		knock(d, "192.0.2.1")
		knock(d, "192.0.2.1")
		if beingServed.gone() || !new.gone() || !later.gone() {
			t.Errorf("closed: being served %v, silent %v and %v", beingServed.gone(), new.gone(), later.gone())
		}
		for _, c := range slices.Clone(d.conns) {
			c.Hold(1)
			c.Close()
		}
		if d.held != 0 || len(d.networks) != 0 {
			t.Errorf("%d bytes and %d networks are left over", d.held, len(d.networks))
		}
	})
}

func TestTheLargestSyncFitsInAConnectionsOwnMemory(t *testing.T) {
	entry := protocol.Entry{
		To: 1 << 31, Amount: protocol.MaxAmount, Time: 1 << 32,
		Ref: strings.Repeat("x", protocol.MaxRefBytes), Refund: protocol.SpendID{Device: 1 << 31, Seq: 1 << 32},
	}
	segment := protocol.NewSegment(1<<31, 1<<32, protocol.Hash{}, slices.Repeat([]protocol.Entry{entry}, protocol.MaxSegmentEntries))
	sync := protocol.SignSync(protocol.Hash{}, ed25519.NewKeyFromSeed(make([]byte, 32)), segment, protocol.Hash{}, protocol.Request{})
	if size := base64.StdEncoding.EncodedLen(len(sync)); size+1024 > ownBodyBytes {
		t.Errorf("a sync can take %d bytes", size)
	}
}

func TestStrangersShareAFewTurnsASecondOfWhichAFloodCannotTakeAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		var requests atomic.Int64
		for range 200 {
			c := knock(d, "198.51.100.1")
			defer c.Close()
			go func() {
				for ; !c.gone() && requests.Add(1) < 100_000; c.Idle() {
				}
			}()
		}
		time.Sleep(10 * time.Second)
		require.Less(t, requests.Load(), int64(7000))

		began, member, visitor := time.Now(), knock(d, "198.51.100.1"), knock(d, "192.0.2.1")
		for range 100 {
			member.Earn(500)
			member.Idle()
		}
		require.Zero(t, time.Since(began), "requests that proved a key had to take turns")
		require.NoError(t, visitor.AwaitTurn())
		require.Less(t, time.Since(began), 10*time.Millisecond)
	})
}

// Each of the attacker's connections uploads at 16 kbit/s, and is charged for that as it would be under TLS. The attacker
// replaces each after eight seconds, before memory runs short. The honest caller tries every two seconds.
func TestAnAttackerWithBandwidthAndThousandsOfNetworksKeepsNobodyOut(t *testing.T) {
	if knownbug.Shown(t, 251, "the honest caller was turned away all 16 times") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const tick, tries = 2 * time.Second, 16
		a, d, part := attackers["a network for each"], ForDevices(), make([]byte, tick/byteTime)
		held, greeted := make([]*Conn, maxConnections), &Stream{greeted: true}
		for try := range tries {
			for n := range held {
				if try > 0 && (try+n)%4 == 0 {
					held[n].Close()
				}
				if try == 0 || held[n].gone() {
					held[n] = knock(d, a.address(n))
				}
				beneathTLS{held[n], greeted}.Read(part)
				held[n].Hold(len(part))
			}
			if time.Sleep(tick); !knock(d, a.honest).gone() {
				return
			}
		}
		t.Errorf("the honest caller was turned away all %d times", tries)
	})
}
