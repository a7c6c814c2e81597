package door

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

var anyBody = make([]byte, 1<<20)

// upload charges a caller for part of a request's body, as TLS and the API do.
func upload(c *Conn, bytes int) {
	beneathTLS{c, &Stream{greeted: true}}.Read(anyBody[:bytes])
	c.Hold(bytes)
}

// The attacker's uploads have all borrowed, and never stall. A few more of its callers make the device's address crowded.
func TestTheLargestSyncIsNotClosedForMemoryWhileAFloodHasBorrowedIt(t *testing.T) {
	for _, name := range []string{"the same address", "a network for each"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, d, n := attackers[name], ForDevices(), 0
				attack := func(address string) { upload(knock(d, address), protocol.MaxCommandBytes) }
				for ; n < 1500; n++ {
					attack(a.address(n))
				}
				for range 3 * sourceShare {
					knock(d, a.honest)
				}
				honest := knock(d, a.honest)
				for sent := 0; sent < ownBodyBytes; sent += 4 << 10 {
					upload(honest, 4<<10)
					time.Sleep(100 * time.Millisecond)
					attack(a.address(n))
					attack(attackers["a network for each"].address(n))
					n++
					require.False(t, honest.gone(), "the sync was closed after %d bytes", sent)
				}
				require.Greater(t, d.held, maxMemory-1<<20, "memory was not short")
			})
		})
	}
}

// The attacker fills the memory without borrowing or stalling, and goes on calling while the honest request arrives.
func TestAnAttackerThatBorrowsNothingClosesNoLargeRequestFromAnotherNetwork(t *testing.T) {
	for _, name := range []string{"one address", "every IPv6 in a /48", "every IPv6 in a /32"} {
		for how, attack := range map[string]struct{ bytes, more int }{
			"short uploads": {ownBodyBytes / 2, 0}, "long uploads that go on": {ownBodyBytes, 1},
		} {
			t.Run(name+", "+how, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					a, d, n := attackers[name], ForDevices(), 0
					call := func(callers int) {
						for range callers {
							upload(knock(d, a.address(n)), attack.bytes)
							n++
						}
					}
					call(maxMemory/(attack.bytes+maxBuffers) + 1)
					honest := knock(d, a.honest)
					for sent := 0; sent < protocol.MaxCommandBytes; sent += 4 << 10 {
						upload(honest, 4<<10)
						call(attack.more)
						require.False(t, honest.gone(), "the request was closed after %d bytes", sent)
					}
				})
			})
		}
	}
}

func TestAFewThatHaveBorrowedAndStalledGoBeforeACrowdsSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		hog := knock(d, "198.51.100.1")
		upload(hog, 1<<20)
		time.Sleep(maxPaidAhead)
		for range maxMemory / (ownBodyBytes + maxBuffers) {
			honest := knock(d, "192.0.2.1")
			upload(honest, ownBodyBytes)
			require.False(t, honest.gone())
		}
		require.True(t, hog.gone())
	})
}
