package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A sale is a receipt for 600, with a copy of its payer from just before.
type sale struct {
	*network
	till, payer, twin member
	receipt           string
}

// newSale makes a receipt that the till doubts, if it should, because the payer has not heard of its account.
func newSale(t *testing.T, doubted, bounced bool) *sale {
	n := newNetwork(t)
	s := &sale{network: n, payer: n.newMember(1000)}
	if !doubted {
		s.till = n.newMember(0)
		s.payer.sync()
	}
	s.twin = s.payer.backup()
	s.receipt = fixture.Must(s.payer.Pay(device.Bill{To: s.payer.account() + 1, Amount: 600})).Receipt
	if bounced {
		s.payer.sync()
	}
	if doubted {
		s.till = n.newMember(0)
	}
	return s
}

func (s *sale) show() { _, _ = s.till.Receive(s.receipt) }

func (s *sale) state() string {
	for _, r := range fixture.Must(s.till.backup().Receipts()) {
		require.EqualValues(s.t, 600, r.Amount)
		require.Equal(s.t, r.Progress == device.Refused, len(fixture.Must(s.till.Notices())) > 0)
		return r.Progress.String()
	}
	if s.Account(s.till.account()).Balance > 0 {
		return "forgotten"
	}
	return "rejected"
}

var receiptEvents = map[string]func(*sale){
	"it is forged": func(s *sale) {
		r := fixture.Must(device.ParseReceipt(s.receipt))
		r.Payment.Sign(s.Founding.Ledger, ledgertest.NewKey())
		s.receipt = device.FormatReceipt(r)
		s.show()
	},
	"it pays another account":               func(s *sale) { s.till = s.newMember(0); s.show() },
	"it verifies":                           (*sale).show,
	"it verifies, but the till has a doubt": func(s *sale) { s.Pass(ledgertest.Lifetime); s.show() },
	"it is shown again":                     func(s *sale) { fixture.WantCode(s.t, errOf(s.till.Receive(s.receipt)), device.AlreadyReceived) },
	"a fork of it is shown":                 func(s *sale) { fixture.WantCode(s.t, errOf(s.till.Receive(s.twin.pay(s.till, 1))), protocol.Forked) },
	"its spend waits": func(s *sale) {
		fixture.Must(s.client().Surrender(s.soon(), s.twin.Device))
		s.twin.rank(protocol.SetLimit, 0)
		s.till.settle(true)
	},
	"its payer syncs":              func(s *sale) { s.payer.sync(); require.Zero(s.t, s.till.settle(true).HandedIn) },
	"the till hands it in":         func(s *sale) { require.Equal(s.t, 1, s.till.settle(true).HandedIn) },
	"a fork of it is confirmed":    func(s *sale) { s.twin.pay(s.twin, 1); s.twin.sync(); s.till.settle(true) },
	"it turns out to have bounced": func(s *sale) { s.till.settle(true) },
	"a grant's lifetime passes":    func(s *sale) { s.Pass(ledgertest.Lifetime + time.Hour); s.till.sync() },
}

func TestEachRowOfAReceiptsTable(t *testing.T) {
	fixture.PlayTable(t, "../docs/money.md", "A receipt", func(t *testing.T, state, event string) string {
		s := newSale(t, state == "pending", event == "it turns out to have bounced")
		if state != "shown" {
			s.show()
			if way := map[string]string{"confirmed": "its payer syncs", "refused": "a fork of it is confirmed"}[state]; way != "" {
				receiptEvents[way](s)
			}
			require.Equal(t, state, s.state())
		}
		receiptEvents[event](s)
		return s.state()
	})
}
