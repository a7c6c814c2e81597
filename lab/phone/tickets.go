package phone

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// As in Chromium, a ticket is used once, the newest first, and two are kept for each address. Chromium may keep them for longer.
const ticketsEach, ticketLife = 2, time.Hour

// Tickets let a browser resume its TLS sessions, which spares a node its certificate and its signature.
// The zero value has none. They are safe for concurrent use.
type Tickets struct {
	mu   sync.Mutex
	kept []*ticket // newest first
}

type ticket struct {
	address       string
	suite         *suite
	identity, key []byte
	ageAdd        uint32
	given         time.Time
	life          time.Duration
}

// Forget drops them all, as a browser does that is closed.
func (ts *Tickets) Forget() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.kept = nil
}

// take returns nil if there is none for an address.
func (ts *Tickets) take(address string) *ticket {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i, t := range ts.kept {
		if t.address == address && time.Since(t.given) < t.life {
			ts.kept = slices.Delete(ts.kept, i, i+1)
			return t
		}
	}
	return nil
}

// keep reads a ticket that a node has sent.
func (ts *Tickets) keep(address string, s *suite, resumption []byte, body cryptobyte.String) error {
	var seconds uint32
	var nonce, identity cryptobyte.String
	t := &ticket{address: address, suite: s, given: time.Now()}
	if !body.ReadUint32(&seconds) || !body.ReadUint32(&t.ageAdd) || !body.ReadUint8LengthPrefixed(&nonce) || !body.ReadUint16LengthPrefixed(&identity) {
		return errBadTLS
	}
	t.identity, t.key, t.life = bytes.Clone(identity), s.expand(resumption, "resumption", nonce, s.size), min(time.Duration(seconds)*time.Second, ticketLife)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	count := 0
	ts.kept = slices.DeleteFunc(slices.Insert(ts.kept, 0, t), func(other *ticket) bool {
		if other.address == address {
			count++
		}
		return other.address == address && count > ticketsEach
	})
	return nil
}
