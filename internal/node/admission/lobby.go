package admission

import (
	"container/list"
	"maps"
	"math/rand/v2"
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
	maxWoken, wokenFor = 384, 4 * time.Second
	// firstWoken is how many are woken when a rush ends, and each that finishes makes room for one more. The
	// first payees hand in the logs of payers who never came, and those who read at the same time all do so.
	firstWoken = 32
	// crowdedWoken is how many first reads go on while refills wait. With none, a till would stay uninformed through one wave after another.
	crowdedWoken = 48
	// accountSeats is one for each key that an account can have at a time.
	accountSeats = protocol.MaxDevices + 1
	// idleWoken is how many may read what could wait until nobody was in line. It leaves the node room for any who come later.
	idleWoken = maxWoken / 2
	// seatlessWoken is how many may read beside those, because they have no seat in the line. Coming again would cost each a handshake.
	seatlessWoken = 640
	// In a rush, devices with no seat are asked back between soonestReturn and latestReturn after it should end.
	// They are never asked back less than returnGap apart, which bounds the handshakes.
	soonestReturn, latestReturn, returnGap = 2 * time.Second, 20 * time.Second, 1500 * time.Microsecond
	// lateGap takes its place while the node is laden, and once the rush is over. Each handshake in vain then delays a refill or a read.
	lateGap = 4 * time.Millisecond
	// longestLate is the longest that a device is sent away once the rush is over. It has been away for a term already.
	longestLate = 35 * time.Second
	// turnReturn is how soon a device with no seat is asked back if it is not waiting out a rush.
	turnReturn = 8 * time.Second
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
	rushEnds  forecast

	lines      [client.UntilIdle + 1]list.List // of *Guest, by what they wait for
	next       client.Until                    // the line whose turn it is
	accounts   map[protocol.AccountID][]*Guest
	watchers   map[protocol.AccountID]int // how many of those guests watch the statement
	stirred    map[*Guest]bool
	woken      turns
	seatless   turns // counted apart, so that they cannot stop the lines
	withheld   int   // how far below maxWoken those who waited out a rush are kept
	fullAt     time.Time
	nextReturn time.Time // when the last device that got no seat is due back
}

// An Outlook is how a node stands.
type Outlook struct {
	Crowded, Rush bool
	Laden         bool
	Idle          bool   // for some seconds nothing has had to wait, except in the lobby
	Notices       []byte // see client.Advice
	PlainNotices  []byte // likewise, for a wait that is plain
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
	return &Lobby{
		accounts: map[protocol.AccountID][]*Guest{}, watchers: map[protocol.AccountID]int{},
		stirred: map[*Guest]bool{}, woken: newTurns(), seatless: newTurns(),
	}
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
		return l.advice(g, client.ReadNow)
	} else if ripe {
		until = client.UntilTurn
	}
	if l.outlook.Rush {
		l.rushEnds.hear(account, g.Wait, l.rushBegan)
	}
	g.line = &l.lines[until]
	switch {
	case l.isOpen(until) && g.line.Len() == 0:
		l.woken.give(g.Query.Key)
		return l.advice(g, client.ReadNow)
	case len(l.accounts[account]) >= accountSeats:
	case g.Caller.Sit():
		l.seat(g)
		return client.Advice{}
	case l.isDue(g) && (l.outlook.Idle || l.hasRoomBeside()):
		l.seatless.give(g.Query.Key)
		return l.advice(g, client.ReadNow)
	default:
		l.fullAt = time.Now()
	}
	return l.sendAway(g)
}

func (l *Lobby) seat(g *Guest) {
	account := g.Reader.Account
	if g.place, l.accounts[account] = g.line.PushBack(g), append(l.accounts[account], g); g.watches() {
		l.watchers[account]++
	}
	g.timeout = time.AfterFunc(min(g.Wait.For, client.LongestCall), func() { l.timeOut(g) })
}

// isDue reports whether a guest waits for nothing but its turn.
func (l *Lobby) isDue(g *Guest) bool {
	return g.line == &l.lines[client.UntilTurn] || g.line == &l.lines[client.UntilCalm] && !l.outlook.Rush
}

// hasRoomBeside reports whether one more who has no seat may read beside the lines. After
// a rush the crowd at the door is of such devices, and sending them away would only keep it there.
func (l *Lobby) hasRoomBeside() bool {
	if l.outlook.Crowded && l.outlook.Rush {
		return l.seatless.count() < crowdedWoken
	}
	return l.seatless.count() < seatlessWoken
}

func (l *Lobby) sendAway(g *Guest) client.Advice {
	advice, gap, longest := l.advice(g, client.NoSeat), lateGap, client.LongestRushWait
	if g.Wait.Until != client.UntilCalm { // It will be back soon whatever it is told, so it must not make payees stay away for longer.
		advice.StayAway = turnReturn
		return advice
	} else if !l.outlook.Rush {
		longest = longestLate
	} else if !l.outlook.Laden {
		gap = returnGap
	}
	advice.StayAway = min(max(time.Until(l.nextReturn), 0)+gap, longest)
	if l.nextReturn = time.Now().Add(advice.StayAway); l.outlook.Rush {
		advice.StayAway = max(advice.StayAway, l.rushEnds.left()+soonestReturn+rand.N(latestReturn-soonestReturn))
	}
	return advice
}

// watches reports whether a new line in its statement may end the guest's wait.
func (g *Guest) watches() bool { return g.Wait.Until == client.UntilNews || len(g.Query.Spends) > 0 }

// replaces reports whether g takes the seat of another. A device may wait for news and for its receipts at once.
func (g *Guest) replaces(other *Guest) bool {
	return g.Query.Key == other.Query.Key && (g.Wait.Until == client.UntilNews) == (other.Wait.Until == client.UntilNews)
}

// timeOut ends a guest's call. Members can hold up a line by taking turns and not reading, so at an idle node nobody joins it twice.
func (l *Lobby) timeOut(g *Guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case g.place == nil:
	case l.outlook.Idle && l.isDue(g):
		l.tell(g, client.ReadNow)
	default:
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
			l.rushBegan, l.rushEnds = now, forecast{}
		}
		l.rushSeen, l.withheld = now, maxWoken-firstWoken
	}
	l.withheld = max(l.withheld-l.woken.expire(now), 0)
	l.seatless.expire(now)
	l.wake()
}

// Touch notes that some accounts have new lines in their statements.
func (l *Lobby) Touch(accounts ...protocol.AccountID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, account := range accounts {
		if l.watchers[account] == 0 { // as for nearly all in a rush, and this map is small
			continue
		}
		for _, g := range l.accounts[account] {
			if g.watches() && g.line != &l.lines[client.UntilTurn] {
				l.stirred[g] = true
			}
		}
	}
}

// Watches reports whether any guest watches its account's statement.
func (l *Lobby) Watches() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.watchers) > 0
}

// Accounts returns those that a guest watches.
func (l *Lobby) Accounts() []protocol.AccountID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.watchers))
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

// EndNews sends away the guests that wait for news, since the node would hear none for them.
func (l *Lobby) EndNews() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for line := &l.lines[client.UntilNews]; line.Len() > 0; {
		l.tell(line.Front().Value.(*Guest), client.NoSeat)
	}
}

// Reading keeps a woken device's turn until its query is answered. Other
// queries take no turn, or a flood of them could keep the lobby shut. They slow it by slowing these.
func (l *Lobby) Reading(key protocol.PublicKey) (answered func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range [...]*turns{&l.woken, &l.seatless} {
		if t.begin(key) {
			return func() { l.answered(t) }
		}
	}
	return func() {}
}

func (l *Lobby) answered(t *turns) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t.reading, l.withheld = t.reading-1, max(l.withheld-1, 0)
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

// LadenNotices returns them only if that was Laden.
func (l *Lobby) LadenNotices() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.outlook.Laden {
		return nil
	}
	return l.outlook.Notices
}

// Full reports whether a device has lately been sent away for want of seats.
func (l *Lobby) Full() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.fullAt) < rushBreak
}

// Busy reports whether a read would have to wait for its turn.
func (l *Lobby) Busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outlook.Crowded || !l.isOpen(client.UntilTurn) || !l.outlook.Rush && l.lines[client.UntilCalm].Len() > 0
}

// isOpen reports whether one more who waits for something may read.
func (l *Lobby) isOpen(until client.Until) bool {
	switch busy := l.woken.count(); {
	case l.outlook.Crowded:
		return until == client.UntilTurn && busy < crowdedWoken
	case until == client.UntilTurn:
		return busy < maxWoken
	case l.outlook.Rush || until == client.UntilNews:
		return false
	case until == client.UntilCalm:
		return busy < max(maxWoken-l.withheld-l.seatless.reading, firstWoken) // Those who sit can wait at no cost.
	}
	return l.woken.count()+l.seatless.count() < idleWoken && l.lines[client.UntilCalm].Len() == 0
}

// wake takes from the first two lines by turns, so that neither can shut the other out.
func (l *Lobby) wake() {
	for passed := 0; passed < 2; l.next ^= client.UntilCalm {
		if passed++; l.wakeFirst(l.next) {
			passed = 0
		}
	}
	for l.wakeFirst(client.UntilIdle) {
	}
}

// wakeFirst reports whether a line has moved.
func (l *Lobby) wakeFirst(until client.Until) bool {
	line := &l.lines[until]
	if line.Len() == 0 || !l.isOpen(until) {
		return false
	}
	if g := line.Front().Value.(*Guest); l.tell(g, client.ReadNow) {
		l.woken.give(g.Query.Key)
	}
	return true
}

func (l *Lobby) tell(g *Guest, word client.Word) (heard bool) {
	account := g.Reader.Account
	g.timeout.Stop()
	g.line.Remove(g.place)
	g.place = nil
	if delete(l.stirred, g); g.watches() {
		if l.watchers[account]--; l.watchers[account] == 0 {
			delete(l.watchers, account)
		}
	}
	if l.accounts[account] = slices.DeleteFunc(l.accounts[account], func(other *Guest) bool { return other == g }); len(l.accounts[account]) == 0 {
		delete(l.accounts, account)
	}
	return g.Caller.Tell(l.advice(g, word))
}

func (l *Lobby) advice(g *Guest, word client.Word) client.Advice {
	advice := client.Advice{Word: word}
	if l.outlook.Rush {
		advice.RushFor = max(time.Since(l.rushBegan), time.Millisecond)
	}
	if word != client.ReadNow {
		if advice.Notices = l.outlook.Notices; g.Wait.Plain {
			advice.Notices = l.outlook.PlainNotices
		}
	}
	return advice
}
