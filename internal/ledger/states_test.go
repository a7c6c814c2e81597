package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const rules = "../../docs/money.md"

// A setting is Ada's phone, whose account has a limit of 1000 and a tablet, and a shop.
type setting struct {
	*world
	ada, shop     *household
	phone, tablet *phone
}

func newSetting(t *testing.T) setting {
	w := newWorld(t)
	ada, shop := w.open(1000, 2), w.open(0, 0)
	return setting{w, ada, shop, ada.phones[0], ada.phones[1]}
}

// show has a payee hand in the phone's last spend.
func (s setting) show() p.Code { return s.apply(s.phone.HandIn(0, s.phone.Last())).Code }

func (s setting) spend(amount p.Amount) p.Code {
	s.phone.pay(s.shop, amount)
	return s.show()
}

var grantEvents = map[string]func(setting){
	"a request wins credit":       func(s setting) { s.phone.sync(1) },
	"a request finds no credit":   func(s setting) { s.tablet.sync(1000); equal(s, s.phone.sync(1), p.NoCredit) },
	"its lifetime ends":           func(s setting) { s.wait(fixture.Lifetime) },
	"its claim window ends":       func(s setting) { s.wait(coop.Charter.ClaimWindow) },
	"some of it is spent":         func(s setting) { equal(s, s.spend(999), p.OK) },
	"some of it is given back":    func(s setting) { s.apply(s.phone.releasing(1, 1)); equal(s, s.view(s.ada.id).Escrow, 1) },
	"its device is reported lost": func(s setting) { s.orderOn(s.ada, p.ReportLost, 0) },
	"a request renews it":         func(s setting) { equal(s, s.phone.sync(1000), p.OK) },
	"a request comes while a lowered limit waits for it": func(s setting) {
		s.orderOn(s.ada, p.SetLimit, 999)
		refusal := p.Held
		if s.view(s.ada.id).Held == 0 {
			refusal = p.CapReached
		}
		equal(s, s.phone.sync(1), refusal)
	},
	"the reserve lends against it": func(s setting) { s.fund(1000); s.tablet.sync(1); equal(s, s.view(s.ada.id).Advanced, 500) },
	"all of it is spent":           func(s setting) { s.spend(1000) },
	"it is surrendered":            func(s setting) { s.apply(s.phone.releasing(1, 0)) },
}

func TestEachRowOfAGrantsTable(t *testing.T) {
	fixture.PlayTable(t, rules, "A grant", func(t *testing.T, state, event string) string {
		s := newSetting(t)
		if state != "none" {
			s.phone.sync(1000)
			s.wait(map[string]p.Period{"held": fixture.Lifetime, "abandoned": fixture.Lifetime + coop.Charter.ClaimWindow}[state])
		}
		equal(t, s.GrantOf(s.phone.Device), state)
		grantEvents[event](s)
		return s.GrantOf(s.phone.Device)
	})
}

// giveBack has a copy surrender the phone's grant, and the tablet take some of the credit.
func (s setting) giveBack(taken p.Amount) {
	twin := s.phone.backup()
	twin.Entries = nil
	s.apply(twin.releasing(1, 0))
	s.tablet.sync(taken)
}

// fork shows another first entry than the phone's.
func (s setting) fork() {
	twin := s.phone.backup()
	twin.Entries = nil
	twin.pay(s.shop, 1)
	s.apply(twin.HandIn(0, 1))
}

// spendEvents happen to a spend of 600, from a grant of 1000.
var spendEvents = map[string]func(setting){
	"earlier entries are missing":                                      func(s setting) { s.phone.pay(s.shop, 1); s.apply(s.phone.Sync(2, 2, p.Request{})) },
	"it is within the escrow":                                          func(s setting) { s.show() },
	"it is within the escrow, but there is no such payee":              func(s setting) { s.phone.Entries[0].To = 99; s.show() },
	"it is within a grant that was given back, and the credit is free": func(s setting) { s.giveBack(400); s.show() },
	"it is within a grant that was given back, and the credit is gone": func(s setting) { s.giveBack(401); s.show() },
	"it is within a grant that the ledger no longer has": func(s setting) {
		s.phone.Entries[0].Amount = 1001
		equal(s, s.apply(s.phone.candid(p.Basis{Allowance: 1001})).Code, p.Ahead)
	},
	"it is within a grant that was given back, and an order has stopped its key": func(s setting) { s.giveBack(1); s.orderOn(s.ada, p.ReportLost, 0); s.show() },
	"it is honoured, and shown again once the credit is free": func(s setting) {
		s.apply(s.tablet.releasing(1, 0))
		s.orderOn(s.ada, p.ReportLost, 0)
		equal(s, s.show(), p.NoCredit)
		s.orderOn(s.ada, p.Honour, 600)
		s.show()
	},
	"it is beyond the grant that it names": func(s setting) {
		s.phone.Entries[0].Amount = 1001
		s.apply(s.phone.candid(p.Basis{Allowance: 1000}))
	},
	"another entry has its number":              func(s setting) { s.fork(); s.show() },
	"its receipt's tail is rubbish":             func(s setting) { s.apply(s.phone.rubbish()) },
	"it is shown again once the credit is free": func(s setting) { s.apply(s.tablet.releasing(1, 0)); s.show() },
	"its device syncs, and wins the credit": func(s setting) {
		s.apply(s.tablet.releasing(1, 0))
		s.wait(3 * fixture.Lifetime)
		for range 2 {
			s.apply(s.phone.candid(p.Basis{Allowance: 1000}))
		}
	},
	"it is shown again":     func(s setting) { s.show() },
	"a fork of it is shown": func(s setting) { s.fork(); equal(s, s.view(s.ada.id).Devices[0].Barred, p.Forked) },
}

// spendState reads the state of the phone's first spend off the accounts.
func (s setting) spendState() string {
	switch ada := s.view(s.ada.id); {
	case s.view(s.shop.id).Balance == 600:
		return "confirmed"
	case ada.Devices[0].Owed >= 600:
		return "waiting"
	case ada.Devices[0].Barred != p.OK:
		return "refused"
	case ada.Devices[0].Tip > 0 && ada.Balance == 0:
		return "bounced"
	}
	return "saved"
}

func TestEachRowOfASpendsTable(t *testing.T) {
	fixture.PlayTable(t, rules, "A spend", func(t *testing.T, state, event string) string {
		s := newSetting(t)
		s.phone.sync(1000)
		s.phone.pay(s.shop, 600)
		if state == "waiting" {
			s.giveBack(1000)
		}
		if state != "saved" {
			s.show()
		}
		equal(t, s.spendState(), state)
		spendEvents[event](s)
		return s.spendState()
	})
}
