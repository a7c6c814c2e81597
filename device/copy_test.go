package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

type stamped struct {
	*Memory
	stamp int64
}

func (s stamped) Stamp() int64 { return s.stamp }

func TestAKnownCopyStopsSaysSoAndStillHandsOverItsLog(t *testing.T) {
	for name, findOut := range map[string]func(*phone){
		"told by its storage": func(p *phone) {
			p.memory = p.memory.Clone()
			fixture.Must(Open(stamped{p.memory, 7}, p.config()))
		},
		"told by the ledger": func(p *phone) {
			original := p.backup()
			fixture.Must(original.Ask(0))
			original.sync()
			p.sync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, p, shop := newPair(t)
			c.Order(protocol.Action{Kind: protocol.SetLimit, Account: shop.Account, Amount: 10})
			shop.sync()
			p.pay(shop, 1)
			findOut(p)
			p.restart()
			p.expectRefusal(1, RestoredCopy)
			require.Equal(t, []Notice{{Kind: DeviceStopped, Why: RestoredCopy, Amount: 999}}, fixture.Must(p.Notices()))
			require.Zero(t, p.claims().Number, "it asks for nothing")
			status := p.sync()
			require.Equal(t, []any{RestoredCopy, uint64(1), protocol.Amount(0)}, []any{status.Stopped, status.Confirmed, status.Remaining})
			require.Zero(t, p.giveBack(0))
			fixture.WantCode(t, p.Surrender(), RestoredCopy)
			fixture.WantCode(t, errOf(p.Invoice(1)), RestoredCopy)
			p.expectPending(shop.pay(p, 1).Receipt, RestoredCopy)
			c.Order(protocol.Action{Kind: protocol.ReportLost, Account: p.Account, Device: p.Identity().Device})
			p.sync()
			p.sync()
			require.EqualValues(t, 999, c.Account(p.Account).Escrow)
			p.restart()
			p.expectRefusal(1, protocol.Lost)
			p.expectPending(shop.pay(p, 1).Receipt, RestoredCopy)
		})
	}
}

func TestADeviceIsNotTakenForACopyOfItself(t *testing.T) {
	c, payer, _ := newPair(t)
	storage := stamped{new(Memory), 7}
	fixture.Must(Create(storage, payer.config(), Identity{Key: payer.Identity().Key}))
	storage = stamped{storage.Clone(), 8} // it is moved before it is on an account
	require.NoError(t, fixture.Must(Open(storage, payer.config())).Enrolled(1, 1, protocol.Origin{}))
	require.Empty(t, fixture.Must(fixture.Must(Open(stamped{storage.Clone(), 8}, payer.config())).Status()).Stopped)

	late := payer.ask()
	c.Pass(day)
	payer.sync()
	require.Empty(t, fixture.Must(payer.Adopt(late)).Stopped)
}

func TestAKnownCopyWithdrawsNothing(t *testing.T) {
	_, payer, _ := newPair(t)
	require.ErrorIs(t, payer.do(func() error { return payer.stop(copied) }), errRestoredCopy)
	require.NoError(t, payer.Withdraw())
	require.False(t, payer.GaveUp(payer.Grant.Request))
}
