package phone

import (
	"crypto/tls"
	"sync"
)

// Tickets let a browser resume its TLS sessions, which spares a node its certificate and its signature.
// As in Chromium, each is used once. The zero value has none. They are safe for concurrent use.
type Tickets struct {
	mu   sync.Mutex
	kept map[string]*tls.ClientSessionState // by address
}

// Forget drops them all, as a browser does that is closed.
func (ts *Tickets) Forget() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.kept = nil
}

// ticketsAt is the cache for one address. The library's own key leaves out the port, which is all that tells one machine's nodes apart.
type ticketsAt struct {
	*Tickets
	address string
}

func (ts ticketsAt) Get(string) (*tls.ClientSessionState, bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	session := ts.kept[ts.address]
	delete(ts.kept, ts.address)
	return session, session != nil
}

func (ts ticketsAt) Put(_ string, session *tls.ClientSessionState) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.kept == nil {
		ts.kept = map[string]*tls.ClientSessionState{}
	}
	ts.kept[ts.address] = session
}
