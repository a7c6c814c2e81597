package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// To give a forgery up, a till must have a report of its own confirmed.
func TestATillInAnyTroubleStillGivesUpAForgery(t *testing.T) {
	order := func(kind protocol.ActionKind) func(member) member {
		return func(m member) member {
			m.n.Order(protocol.Action{Kind: kind, Account: m.account()})
			return m
		}
	}
	lose := func(m member) member {
		m.n.Order(protocol.Action{Kind: protocol.ReportLost, Account: m.account(), Device: m.Identity().Device})
		return m
	}
	fork := func(m member) member {
		twin, other := m.backup(), m.n.newMember(0)
		m.pay(other, 1)
		twin.pay(other, 2)
		m.sync()
		return twin
	}
	for name, trouble := range map[string]func(member) member{
		"suspended":       order(protocol.Suspend),
		"paused":          order(protocol.Pause),
		"lost, unknowing": lose,
		"lost, in debt":   func(m member) member { m.pay(m.n.newMember(0), 5); return lose(m) },
		"forked":          fork,
		"barred": func(m member) member {
			twin := fork(m)
			_, _ = m.n.client().Sync(m.n.soon(), twin.Device, 0)
			return twin
		},
		"an old copy": func(m member) member {
			old := m.backup()
			m.pay(m.n.newMember(0), 1)
			m.sync()
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				shop := n.newMember(1000)
				forged, key := fixture.Must(device.ParseReceipt(n.newMember(1000).pay(shop, 30))), ledgertest.NewKey()
				forged.Grant.Outcome.Epoch, forged.Payment.Epoch = 1, 1
				forged.Grant.Result.Standing.Key = protocol.PublicKeyOf(key)
				forged.Grant.Outcome.Results = forged.Grant.Path.Root(forged.Grant.Result.Leaf())
				forged.Payment.Sign(n.Founding.Ledger, key)
				fixture.Must(shop.Receive(device.FormatReceipt(forged)))

				settled := trouble(shop).settle(true)
				require.Len(t, settled.Refused, 1)
				require.Equal(t, protocol.UnknownDevice, settled.Refused[0].Why)
			})
		})
	}
}
