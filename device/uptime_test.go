package device

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// With only a date to read, each of these has a twin that gives the same readings and needs the opposite answer.
// A story sets the phone's clock, and returns what it should then be able to pay.
var wrongClocks = map[string]func(p *phone, set func(time.Duration)) protocol.Amount{
	"set back": func(p *phone, set func(time.Duration)) protocol.Amount {
		p.sync()
		for range 20 {
			p.committee.Pass(day)
			fixture.Must(p.Status())
		}
		set(-10 * day)
		return 0
	},
	"set back before it is read": func(p *phone, set func(time.Duration)) protocol.Amount {
		p.sync()
		p.committee.Pass(20 * day)
		set(-10 * day)
		return 0
	},
	"in the wrong time zone": func(p *phone, set func(time.Duration)) protocol.Amount {
		set(-8 * time.Hour)
		p.sync()
		for range lifetime / day {
			p.committee.Pass(day)
			fixture.Must(p.Status())
		}
		p.committee.Pass(7 * time.Hour)
		return 0
	},
	"set ahead": func(p *phone, set func(time.Duration)) protocol.Amount {
		p.sync()
		set(lifetime + day)
		return 1000
	},
	"under an hour slow, and put right": func(p *phone, set func(time.Duration)) protocol.Amount {
		set(-59 * time.Minute)
		p.sync()
		set(0)
		p.committee.Pass(lifetime - 30*time.Minute)
		return 1000
	},
}

// playWrongClocks plays each story on a phone with the given boot, or none, and calls between before it sets the clock.
func playWrongClocks(t *testing.T, boot uint64, between func(*phone)) {
	for name, story := range wrongClocks {
		p := newAccount(t, ledgertest.New(t), 1000, 1)[0]
		p.boot = boot
		want := story(p, func(offset time.Duration) {
			between(p)
			p.setClock(offset)
		})
		for range 2 {
			if got := fixture.Must(p.Status()).Remaining; got != want {
				t.Errorf("with a clock that is %s, it can pay %d, and not %d", name, got, want)
			}
			p.restart()
		}
	}
}

func TestWithinOneBootAWrongClockNeitherLengthensNorShortensAGrant(t *testing.T) {
	playWrongClocks(t, 1, func(*phone) {})
}

func TestAcrossBootsAWrongClockNeitherLengthensNorShortensAGrant(t *testing.T) {
	if knownbug.Shown(t, 412, "with a clock that is .*, it can pay") {
		return
	}
	playWrongClocks(t, 1, func(p *phone) { p.boot++ })
}

func TestInABrowserAWrongClockNeitherLengthensNorShortensAGrant(t *testing.T) {
	if knownbug.Shown(t, 412, "with a clock that is .*, it can pay") {
		return
	}
	playWrongClocks(t, 0, func(*phone) {})
}

func TestAClockThatIsSetWhileAnAnswerIsOnItsWayChangesNoGrant(t *testing.T) {
	for _, offset := range []time.Duration{-30 * day, 30 * day} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.boot = 1
		answer := p.ask()
		c.Pass(day)
		p.setClock(offset)
		fixture.Must(p.Adopt(answer))
		c.Pass(lifetime - day - time.Minute)
		p.expectRemaining(1000)
		c.Pass(2 * time.Minute)
		p.expectRemaining(0)
	}
}

// The uptime must not make a wrong guess about the time between two boots last.
func TestAClockThatIsWrongAroundARebootAndIsPutRightCostsAGrantNothing(t *testing.T) {
	for _, offset := range []time.Duration{-365 * day, -30 * time.Minute, 365 * day} {
		for _, before := range []bool{false, true} {
			c, payer, _ := newPair(t)
			payer.boot = 1
			if payer.sync(); before {
				payer.setClock(offset)
			}
			c.Pass(day)
			payer.boot++
			payer.setClock(offset)
			payer.setClock(0)
			c.Pass(lifetime - day - time.Minute)
			payer.expectRemaining(1000)
			c.Pass(2 * time.Minute)
			payer.expectRemaining(0)
		}
	}
}

func TestADeviceOnLinuxOrMacOSReadsTheMachinesUptime(t *testing.T) {
	d := newDevice(new(Memory), Config{Light: true})
	first := d.config.Uptime()
	time.Sleep(5 * time.Millisecond)
	passed, timed := d.config.Uptime().after(first)
	require.Equal(t, runtime.GOOS == "linux" || runtime.GOOS == "darwin", timed && passed > 0)
}

// What a grant's stopwatch is sure of is never taken back, so it must never be more than has passed.
func TestTheUptimeSurvivesARestartAndNeverCountsTooMuch(t *testing.T) {
	for seed := range uint64(8) {
		_, p, other := newPair(t)
		p.committee.Order(protocol.Action{Kind: protocol.SetLimit, Account: other.Account, Amount: 1000})
		rng, asked := rand.New(rand.NewPCG(seed, 1)), map[uint64]time.Time{}
		fixture.WantCode(t, p.Surrender(), protocol.OK)
		for step := range 200 {
			if rng.IntN(15) == 0 {
				p.boot = rng.Uint64N(4) * uint64(step+1)
			}
			before, last := p.committee.Now(), p.LastRequest
			for live(rng, p, other); last < p.LastRequest; last++ {
				asked[last+1] = before
			}
			fixture.Must(p.Status())
			require.Equal(t, p.core, p.backup().core, "seed %d, step %d", seed, step)
			if p.Grant.Request != 0 {
				require.LessOrEqual(t, p.Grant.Watch.Sure.Std(), p.committee.Now().Sub(asked[p.Grant.Request])+time.Second, "seed %d, step %d", seed, step)
			}
		}
	}
}
