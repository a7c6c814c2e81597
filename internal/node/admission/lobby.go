package admission

import (
	"container/list"
	"maps"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxWoken is how many devices may have been told to read, and not yet have been answered. That keeps a node busy across
	// slow links, with a short line. A device that has yet to send its query counts for wokenFor at most, since it may have gone.
	maxWoken, wokenFor = 256, 4 * time.Second
	// firstWoken is how many are woken when a rush ends, and each that finishes makes room for one more. The
	// first payees hand in the logs of payers who never came, and those who read at the same time all do so.
	firstWoken = 32
	// crowdedWoken is how many first reads go on while refills wait. With none, a till would stay uninformed through one wave after another.
	crowdedWoken = 48
	// accountSeats is one for each key that an account can have at a time.
	accountSeats = protocol.MaxDevices + 1
	// returnGap is how far apart the devices that got no seat are asked to come back. Each return costs a handshake. After
	// a rush a node frees seats faster than this, so nearly every one then finds a seat, and need not come again.
	returnGap = 4 * time.Millisecond
	// rushBreak is how long a lull must last for the next rush to count as a new one.
	rushBreak = 10 * time.Second
)

// A Lobby is where devices wait to read, so that they need not ask again and again.
// It wakes them in the order in which they came, and as fast as the node answers them.
type Lobby struct {
	mu        sync.Mutex
	outlook   Outlook
	rushBegan time.Time
	rushSeen  time.Time

	lines      [client.UntilNews + 1]list.List // of *Guest, by what they wait for
	next       client.Until                    // the line whose turn it is
	accounts   map[protocol.AccountID][]*Guest
	stirred    map[*Guest]bool
	woken      map[protocol.PublicKey]time.Time
	reading    int       // woken devices whose queries are under way
	withheld   int       // how far below maxWoken those who waited out a rush are kept
	nextReturn time.Time // when the last device that got no seat is due back
}

// An Outlook is how a node stands.
type Outlook struct {
	Crowded, Rush bool
	Notices       []byte // see client.Advice
}

// A Guest is a caller that has proved one of an account's keys, and wants to wait.
type Guest struct {
	Pass
	Query  *protocol.Query
	Wait   client.Wait
	Caller api.Waiter

	line    *list.List
	place   *list.Element // nil once it has been told
	timeout *time.Timer
}

// NewLobby returns an empty lobby.
func NewLobby() *Lobby {
	return &Lobby{accounts: map[protocol.AccountID][]*Guest{}, stirred: map[*Guest]bool{}, woken: map[protocol.PublicKey]time.Time{}}
}

// Enter seats a guest. ripe says that what it waits for has come already. The advice is for a guest that it has not seated.
func (l *Lobby) Enter(g *Guest, ripe bool) client.Advice {
	l.mu.Lock()
	defer l.mu.Unlock()
	account, until := g.Reader.Account, g.Wait.Until
	if i := slices.IndexFunc(l.accounts[account], g.replaces); i >= 0 {
		l.tell(l.accounts[account][i], client.NoSeat)
	}
	if ripe && until == client.UntilNews {
		return l.advice(client.ReadNow)
	} else if ripe {
		until = client.UntilTurn
	}
	if g.line = &l.lines[until]; l.isOpen(until) && g.line.Len() == 0 {
		l.woken[g.Query.Key] = time.Now()
		return l.advice(client.ReadNow)
	}
	if len(l.accounts[account]) >= accountSeats || !g.Caller.Sit() {
		advice := l.advice(client.NoSeat)
		advice.StayAway = min(max(time.Until(l.nextReturn), 0)+returnGap, client.LongestRushWait)
		l.nextReturn = time.Now().Add(advice.StayAway)
		return advice
	}
	g.place, l.accounts[account] = g.line.PushBack(g), append(l.accounts[account], g)
	g.timeout = time.AfterFunc(min(g.Wait.For, client.LongestCall), func() { l.timeOut(g) })
	return client.Advice{}
}

// replaces reports whether g takes the seat of another. A device may wait for news and for its receipts at once.
func (g *Guest) replaces(other *Guest) bool {
	return g.Query.Key == other.Query.Key && (g.Wait.Until == client.UntilNews) == (other.Wait.Until == client.UntilNews)
}

func (l *Lobby) timeOut(g *Guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.place != nil {
		l.tell(g, client.NotYet)
	}
}

// Note tells the lobby how the node stands. Call it many times a second.
func (l *Lobby) Note(outlook Outlook) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.outlook = outlook; outlook.Rush {
		if now.Sub(l.rushSeen) > rushBreak {
			l.rushBegan = now
		}
		l.rushSeen, l.withheld = now, maxWoken-firstWoken
	}
	for key, at := range l.woken {
		if now.Sub(at) > wokenFor {
			delete(l.woken, key)
			l.withheld = max(l.withheld-1, 0)
		}
	}
	l.wake()
}

// Touch notes that some accounts have new lines in their statements.
func (l *Lobby) Touch(accounts ...protocol.AccountID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, account := range accounts {
		for _, g := range l.accounts[account] {
			if g.Wait.Until == client.UntilNews || g.line == &l.lines[client.UntilCalm] && len(g.Query.Spends) > 0 {
				l.stirred[g] = true
			}
		}
	}
}

// Accounts returns those that have a guest seated.
func (l *Lobby) Accounts() []protocol.AccountID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.accounts))
}

// Stirred returns, once, the guests that watch an account which has been touched.
func (l *Lobby) Stirred() []*Guest {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer clear(l.stirred)
	return slices.Collect(maps.Keys(l.stirred))
}

// Ripen says that what a guest waits for has come. News is told at once and takes
// no turn, since its device waits at several nodes, and may read at another.
func (l *Lobby) Ripen(g *Guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case g.place == nil:
	case g.Wait.Until == client.UntilNews:
		l.tell(g, client.ReadNow)
	default:
		g.line.Remove(g.place)
		g.line = &l.lines[client.UntilTurn]
		g.place = g.line.PushBack(g)
		l.wake()
	}
}

// Reading keeps a woken device's turn until its query is answered. Other
// queries take no turn, or a flood of them could keep the lobby shut. They slow it by slowing these.
func (l *Lobby) Reading(key protocol.PublicKey) (answered func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, woken := l.woken[key]; !woken {
		return func() {}
	}
	delete(l.woken, key)
	l.reading++
	return l.answered
}

func (l *Lobby) answered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reading, l.withheld = l.reading-1, max(l.withheld-1, 0)
	l.wake()
}

// Seated returns how many devices are waiting.
func (l *Lobby) Seated() (guests int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.lines {
		guests += l.lines[i].Len()
	}
	return guests
}

// Notices returns those of the last Outlook.
func (l *Lobby) Notices() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outlook.Notices
}

// Busy reports whether a read would have to wait for its turn.
func (l *Lobby) Busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outlook.Crowded || !l.isOpen(client.UntilTurn) || !l.outlook.Rush && l.lines[client.UntilCalm].Len() > 0
}

func (l *Lobby) isOpen(until client.Until) bool {
	busy := len(l.woken) + l.reading
	if l.outlook.Crowded {
		return until == client.UntilTurn && busy < crowdedWoken
	}
	return until == client.UntilTurn && busy < maxWoken || until == client.UntilCalm && !l.outlook.Rush && busy < maxWoken-l.withheld
}

// wake takes from the two lines by turns, so that neither can shut the other out.
func (l *Lobby) wake() {
	for passed := 0; passed < 2; l.next ^= client.UntilCalm {
		if line := &l.lines[l.next]; !l.isOpen(l.next) || line.Len() == 0 {
			passed++
		} else {
			g := line.Front().Value.(*Guest)
			if passed = 0; l.tell(g, client.ReadNow) {
				l.woken[g.Query.Key] = time.Now()
			}
		}
	}
}

func (l *Lobby) tell(g *Guest, word client.Word) (heard bool) {
	account := g.Reader.Account
	g.timeout.Stop()
	g.line.Remove(g.place)
	g.place = nil
	delete(l.stirred, g)
	if l.accounts[account] = slices.DeleteFunc(l.accounts[account], func(other *Guest) bool { return other == g }); len(l.accounts[account]) == 0 {
		delete(l.accounts, account)
	}
	return g.Caller.Tell(l.advice(word))
}

func (l *Lobby) advice(word client.Word) client.Advice {
	advice := client.Advice{Word: word}
	if l.outlook.Rush {
		advice.RushFor = max(time.Since(l.rushBegan), time.Millisecond)
	}
	if word != client.ReadNow {
		advice.Notices = l.outlook.Notices
	}
	return advice
}
