package admission

import (
	"container/heap"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxWait is the longest that one call keeps a seat.
	maxWait = client.LongestCall
	// maxWoken is how many devices may have been told to read, and not yet have been answered. That keeps a node busy across
	// slow links, with a short line. A device that has yet to send its query counts for wokenFor at most, since it may have gone.
	maxWoken, wokenFor = 256, 4 * time.Second
	// accountSeats is one for each key that an account can have at a time.
	accountSeats = protocol.MaxDevices + 1
	// returnGap is how far apart the devices that got no seat are asked to come back. Each return costs a handshake.
	returnGap = 4 * time.Millisecond
	// rushBreak is how long a lull must last for the next rush to count as a new one.
	rushBreak = 10 * time.Second
)

// A Lobby is where devices wait to read, so that they need not ask again and again. A device may wait for the node to have
// done its refills, or also for the end of a rush. Devices are then woken as fast as the node answers them. Those
// who can wait least go first, since a device whose time is up reads unasked.
type Lobby struct {
	mu        sync.Mutex
	crowded   bool
	rush      bool
	rushBegan time.Time
	rushSeen  time.Time

	forTurn, forCalm line
	accounts         map[protocol.AccountID][]*seat
	woken            map[protocol.PublicKey]time.Time
	reading          map[protocol.PublicKey]int // queries under way
	nextReturn       time.Time                  // when the last device that got no seat is due back
}

type seat struct {
	account protocol.AccountID
	key     protocol.PublicKey
	caller  api.Waiter
	line    *line
	place   int // in the line, or -1 once it has been told
	until   time.Time
	timeout *time.Timer
}

// A line is a heap of seats, by how long they can wait.
type line []*seat

func (l line) Len() int           { return len(l) }
func (l line) Less(i, j int) bool { return l[i].until.Before(l[j].until) }

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].place, l[j].place = i, j
}

func (l *line) Push(s any) {
	s.(*seat).place = len(*l)
	*l = append(*l, s.(*seat))
}

func (l *line) Pop() any {
	last := (*l)[len(*l)-1]
	last.place, *l = -1, slices.Delete(*l, len(*l)-1, len(*l))
	return last
}

// NewLobby returns an empty lobby.
func NewLobby() *Lobby {
	return &Lobby{accounts: map[protocol.AccountID][]*seat{}, woken: map[protocol.PublicKey]time.Time{}, reading: map[protocol.PublicKey]int{}}
}

// Enter seats a caller that has proved one of an account's keys. The advice is for a caller that it has not seated.
func (l *Lobby) Enter(account protocol.AccountID, key protocol.PublicKey, wait client.Wait, caller api.Waiter) client.Advice {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.accounts[account], func(s *seat) bool { return s.key == key }); i >= 0 {
		l.tell(l.accounts[account][i], client.NoSeat)
	}
	s := &seat{account: account, key: key, caller: caller, line: &l.forTurn, until: time.Now().Add(wait.For)}
	if wait.Calm {
		s.line = &l.forCalm
	}
	if l.isOpen(s.line) && s.line.Len() == 0 {
		l.woken[key] = time.Now()
		return l.advice(client.ReadNow)
	}
	if len(l.accounts[account]) >= accountSeats || !caller.Sit() {
		advice := l.advice(client.NoSeat)
		advice.StayAway = min(max(time.Until(l.nextReturn), 0)+returnGap, client.LongestRushWait)
		l.nextReturn = time.Now().Add(advice.StayAway)
		return advice
	}
	heap.Push(s.line, s)
	l.accounts[account] = append(l.accounts[account], s)
	s.timeout = time.AfterFunc(min(wait.For, maxWait), func() { l.timeOut(s) })
	return client.Advice{}
}

func (l *Lobby) timeOut(s *seat) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place >= 0 {
		l.tell(s, client.NotYet)
	}
}

// Note tells the lobby whether refills are waiting at the node, and whether there is a rush. Call it many times a second.
func (l *Lobby) Note(crowded, rush bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.crowded, l.rush = crowded, rush; rush {
		if now.Sub(l.rushSeen) > rushBreak {
			l.rushBegan = now
		}
		l.rushSeen = now
	}
	for key, at := range l.woken {
		if now.Sub(at) > wokenFor {
			delete(l.woken, key)
		}
	}
	l.wake()
}

// Reading counts a member's query among the woken until it is answered, so that the lobby makes way for those who never waited.
func (l *Lobby) Reading(key protocol.PublicKey) (answered func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.woken, key)
	l.reading[key]++
	return func() { l.answered(key) }
}

func (l *Lobby) answered(key protocol.PublicKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reading[key]--; l.reading[key] == 0 {
		delete(l.reading, key)
	}
	l.wake()
}

// Seated returns how many devices are waiting.
func (l *Lobby) Seated() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.forTurn.Len() + l.forCalm.Len()
}

func (l *Lobby) isOpen(line *line) bool {
	return !l.crowded && (line == &l.forTurn || !l.rush) && len(l.woken)+len(l.reading) < maxWoken
}

// wake begins with the devices that have yet to read at all.
func (l *Lobby) wake() {
	for _, line := range [...]*line{&l.forTurn, &l.forCalm} {
		for l.isOpen(line) && line.Len() > 0 {
			if s := (*line)[0]; l.tell(s, client.ReadNow) {
				l.woken[s.key] = time.Now()
			}
		}
	}
}

func (l *Lobby) tell(s *seat, word client.Word) (heard bool) {
	s.timeout.Stop()
	heap.Remove(s.line, s.place)
	if l.accounts[s.account] = slices.DeleteFunc(l.accounts[s.account], func(other *seat) bool { return other == s }); len(l.accounts[s.account]) == 0 {
		delete(l.accounts, s.account)
	}
	return s.caller.Tell(l.advice(word))
}

func (l *Lobby) advice(word client.Word) client.Advice {
	if !l.rush {
		return client.Advice{Word: word}
	}
	return client.Advice{Word: word, RushFor: max(time.Since(l.rushBegan), time.Millisecond)}
}
