package wallet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A page is a member's wallet that was opened an hour before its last sync.
type page struct {
	*phone
	offset, awake time.Duration
}

func openPage(t *testing.T) *page {
	p := &page{phone: newTown(t).member(), awake: time.Hour}
	p.reopen(func() time.Duration { return p.awake })
	p.Pass(time.Hour)
	p.sync()
	return p
}

func (p *page) reopen(awake func() time.Duration) {
	config := p.config
	config.Now, config.Awake = func() time.Time { return p.Now().Add(p.offset) }, awake
	p.Wallet = fixture.Must(Open(config))
}

func (p *page) run(d time.Duration) {
	p.Pass(d)
	p.awake += d
}

func (p *page) canPay() bool { return p.view().Remaining > 0 }

func (p *page) lifetime() time.Duration { return p.Founding.Committee().GrantLifetime.Std() }

func TestAClockThatIsSetBackTakesAwayNoTimeForWhichThePageWasOpen(t *testing.T) {
	p := openPage(t)
	p.run(p.lifetime() - time.Minute)
	p.offset = -10 * day
	require.True(t, p.canPay())
	p.run(2 * time.Minute)
	require.False(t, p.canPay())
	p.reopen(func() time.Duration { return 0 })
	require.False(t, p.canPay(), "in a new page")
}

func TestAGrantExpiresThoughThePagesClockSlept(t *testing.T) {
	p := openPage(t)
	shop := p.member()
	bill := device.Bill{To: p.Wallet.account(), Amount: 1}
	receipt := fixture.Must(shop.device.Pay(bill)).Receipt
	p.Pass(p.lifetime() + day)
	require.False(t, p.canPay())
	require.Equal(t, device.ReceiptExpired, fixture.Must(p.device.Receive(receipt)).Why)
}

func TestTwoTabsDoNotCountTheSameTimeTwice(t *testing.T) {
	p := openPage(t)
	first := p.Wallet
	p.reopen(func() time.Duration { return p.awake + 100*day })
	for range p.lifetime()/day - 1 {
		p.run(day)
		for _, tab := range []*Wallet{first, first, p.Wallet} {
			require.Greater(t, fixture.Must(tab.device.Status()).Remaining, protocol.Amount(0))
		}
	}
}
