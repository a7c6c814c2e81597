package ledger_test

import (
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// A payer pays new members, and sees which of them its statement names.
type payer struct {
	*world
	own *household
}

func newPayer(t *testing.T) payer {
	w := newWorld(t)
	own := w.open(9000_00, 2)
	for _, phone := range own.phones {
		phone.sync(1000_00)
	}
	return payer{w, own}
}

// pays gives each payee each of the amounts, and syncs once.
func (w payer) pays(phone, payees int, amounts ...p.Amount) (lines []p.Line) {
	for range payees {
		payee := w.open(0, 1)
		for _, amount := range amounts {
			w.own.phones[phone].pay(payee, amount)
			lines = append(lines, p.Line{Kind: p.MovedBySpend, From: w.own.id, To: payee.id, Amount: amount})
		}
	}
	equal(w, w.own.phones[phone].sync(1000_00), p.OK)
	for i := range lines {
		lines[i].Height = w.Height()
	}
	return lines
}

func (w payer) namesFor(reader p.AccountID, key p.PublicKey, lines []p.Line) int {
	view := &p.View{Statement: &p.Statement{Entries: lines}}
	equal(w, w.NameParties(&p.Query{Height: w.Height(), Account: reader, Key: key}, view), nil)
	return len(view.Names)
}

func (w payer) learns(lines []p.Line) int {
	return w.namesFor(w.own.id, fixture.Public("payer"), lines)
}

func TestTinyPaymentsBuyNoDirectory(t *testing.T) {
	w := newPayer(t)
	batch := w.pays(0, 28, 1)
	equal(t, w.learns(batch), 0)
	equal(t, w.namesFor(w.own.id, p.PublicKeyOf(coop.Stewards[0]), batch), 28)
	equal(t, w.namesFor(batch[0].To, fixture.Public("payee"), batch[:1]), 1)
	learnt := 0
	for i := range 50 {
		learnt += w.learns(w.pays(i%2, 1, 99))
		w.restart()
	}
	equal(t, learnt, 20)
	equal(t, w.learns(w.pays(0, 50, 1_00)), 50)
	w.wait(24 * 3600e3)
	equal(t, w.learns(w.pays(0, 20, 1)), 20)
	equal(t, w.learns(batch), 0)
}

func TestAMemberWhoWasLongWithoutSignalIsToldEveryPayeesName(t *testing.T) {
	w := newPayer(t)
	equal(t, w.learns(w.pays(0, 100, 1_00, 1_20, 1_50, 2_00, 3_40)), 100)
	fares := slices.Repeat([]p.Amount{50}, 28)
	equal(t, w.learns(w.pays(1, 3, fares...)), 3)
}

func TestTooManyTinyPaymentsTakeNoNameFromThoseBefore(t *testing.T) {
	w := newPayer(t)
	before := w.pays(0, 3, 50)
	equal(t, w.learns(w.pays(0, 28, 1)), 0)
	w.restart()
	equal(t, w.learns(before), 3)
}

func TestEveryPaymentTellsANameUnderVersion1(t *testing.T) {
	underVersion1(t)
	w := newPayer(t)
	equal(t, w.learns(w.pays(0, 28, 1)), 28)
}

func TestTooManyTinyPaymentsTakeNoNameFromThoseSinceTheLastTime(t *testing.T) {
	w := newPayer(t)
	batches := [][]p.Line{w.pays(0, 28, 1)}
	between := w.pays(0, 3, 50)
	for range 5 {
		w.pays(0, 1, 1_00)
	}
	for range 5 {
		batches = append(batches, w.pays(0, 28, 1))
	}
	w.restart()
	equal(t, w.learns(between), 3)
	for _, batch := range batches {
		equal(t, w.learns(batch), 0)
	}
}

func TestFaresToTheSamePayeesUseUpNoNames(t *testing.T) {
	w := newPayer(t)
	ferry := w.open(0, 1)
	for range 30 {
		w.own.phones[0].pay(ferry, 50)
		equal(t, w.own.phones[0].sync(1000_00), p.OK)
		w.restart()
	}
	equal(t, w.learns(w.pays(0, 19, 80)), 19)
}
