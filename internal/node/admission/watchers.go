package admission

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

// accountSeats is one for each key that an account can have at a time.
const accountSeats = protocol.MaxDevices + 1

// Watchers are the devices that wait at the node for news, so that they need not ask again and again.
type Watchers struct {
	mu       sync.Mutex
	accounts map[protocol.AccountID][]*Watcher
	seated   int
	stirred  map[*Watcher]bool
}

// A Watcher is a caller that has proved one of an account's keys, and waits for a new line in its statement.
type Watcher struct {
	Pass
	Query  *protocol.Query
	Caller api.Waiter

	timeout *time.Timer // nil once it has been told
}

// NewWatchers returns a list with nobody on it.
func NewWatchers() *Watchers {
	return &Watchers{accounts: map[protocol.AccountID][]*Watcher{}, stirred: map[*Watcher]bool{}}
}

// Seat keeps a watcher for up to some time, in place of any other with its key, and reports whether there was a seat.
func (ws *Watchers) Seat(w *Watcher, lasts time.Duration) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	account := w.Reader.Account
	if i := slices.IndexFunc(ws.accounts[account], func(other *Watcher) bool { return other.Query.Key == w.Query.Key }); i >= 0 {
		ws.tell(ws.accounts[account][i], transport.NoSeat)
	}
	if len(ws.accounts[account]) >= accountSeats || !w.Caller.Sit() {
		return false
	}
	ws.accounts[account], ws.seated = append(ws.accounts[account], w), ws.seated+1
	w.timeout = time.AfterFunc(min(lasts, transport.LongestCall), func() { ws.Tell(w, transport.NotYet) })
	return true
}

// Touch notes that some accounts have new lines in their statements.
func (ws *Watchers) Touch(accounts ...protocol.AccountID) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, account := range accounts {
		for _, w := range ws.accounts[account] {
			ws.stirred[w] = true
		}
	}
}

// Seated returns how many devices are waiting.
func (ws *Watchers) Seated() int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.seated
}

// Accounts returns those that are watched.
func (ws *Watchers) Accounts() []protocol.AccountID {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return slices.Collect(maps.Keys(ws.accounts))
}

// Stirred returns, once, the watchers of the accounts that have been touched.
func (ws *Watchers) Stirred() []*Watcher {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	defer clear(ws.stirred)
	return slices.Collect(maps.Keys(ws.stirred))
}

// Tell ends a watcher's wait, unless it has ended.
func (ws *Watchers) Tell(w *Watcher, word transport.Word) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.timeout != nil {
		ws.tell(w, word)
	}
}

// SendAway ends every wait, since the node would hear no news.
func (ws *Watchers) SendAway() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, seated := range ws.accounts {
		for _, w := range slices.Clone(seated) {
			ws.tell(w, transport.NoSeat)
		}
	}
}

func (ws *Watchers) tell(w *Watcher, word transport.Word) {
	account := w.Reader.Account
	w.timeout.Stop()
	w.timeout, ws.seated = nil, ws.seated-1
	delete(ws.stirred, w)
	if ws.accounts[account] = slices.DeleteFunc(ws.accounts[account], func(other *Watcher) bool { return other == w }); len(ws.accounts[account]) == 0 {
		delete(ws.accounts, account)
	}
	w.Caller.Tell(transport.Advice{Word: word})
}
