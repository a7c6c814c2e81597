package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (d *phone) memo(of *phone, number uint64, body string) p.Code {
	d.w.Helper()
	return d.w.apply(p.Memo{Device: d.Device, Of: of.Device, Number: number, Body: []byte(body)}.Sign(coop.Ledger, d.Key)).Code
}

func (w *world) memosAt(height uint64, id p.AccountID) (all string) {
	for _, m := range fixture.Must(w.Memos(&p.Query{Account: id, Height: height})) {
		all += fmt.Sprintf("%d#%d %s;", m.Device, m.Number, m.Body)
	}
	return all
}

func TestAMemoReplacesOnlyTheOneBeforeIt(t *testing.T) {
	w := newWorld(t)
	ada := w.open(100_00, 1)
	phone, before := ada.phones[0], w.Height()
	equal(t, phone.memo(phone, 2, "rent"), p.StaleRequest)
	equal(t, phone.memo(phone, 1, "rent"), p.OK)
	first := w.Height()
	equal(t, phone.memo(phone, 1, "rent"), p.OK)
	equal(t, phone.memo(phone, 1, "milk"), p.StaleRequest)
	equal(t, w.view(ada.id).Devices[0].Memo, p.MemoMark{Number: 1, Hash: p.MemoHash([]byte("rent"))})
	equal(t, phone.memo(phone, 2, ""), p.OK)

	equal(t, w.memosAt(before, ada.id), "")
	equal(t, w.memosAt(first, ada.id), "1#1 rent;")
	equal(t, w.memosAt(w.Height(), ada.id), "")
	w.restart()
	equal(t, phone.memo(phone, 1, "rent"), p.StaleRequest) // a replay
	equal(t, w.view(ada.id).Devices[0].Memo, p.MemoMark{Number: 2})
}

func TestOneSuccessorWinsAChangeToALostDevicesMemo(t *testing.T) {
	w := newWorld(t)
	ada, stranger := w.open(100_00, 3), w.open(100_00, 1).phones[0]
	phone, tablet, laptop := ada.phones[0], ada.phones[1], ada.phones[2]
	phone.memo(phone, 1, "rent, milk")
	equal(t, tablet.memo(phone, 2, "milk"), p.NotAllowed)
	equal(t, w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: phone.Device}, ada.recovery).Code, p.OK)
	equal(t, phone.memo(phone, 2, ""), p.Lost)
	equal(t, stranger.memo(phone, 2, ""), p.NotAllowed)
	equal(t, tablet.memo(phone, 2, "milk"), p.OK)
	w.restart()
	equal(t, tablet.memo(phone, 2, "milk"), p.OK)
	equal(t, laptop.memo(phone, 2, "milk"), p.StaleRequest)
	equal(t, w.memosAt(w.Height(), ada.id), "1#2 milk;")
}

func TestOnlyThoseWhoMayReadAnAccountsPaymentsReadItsMemos(t *testing.T) {
	w := newWorld(t)
	ada, stranger := w.open(100_00, 1), w.open(0, 1)
	equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("till"), ReceiveOnly: true}, ada.recovery).Code, p.OK)
	for key, want := range map[p.PublicKey]p.Code{
		p.PublicKeyOf(ada.phones[0].Key): p.OK, fixture.Public("till"): p.ReceiveOnly, p.PublicKeyOf(stranger.phones[0].Key): p.NotAllowed,
	} {
		_, err := w.MayRead(&p.Query{Kind: p.QueryMemos, Account: ada.id, Key: key, Time: w.Time()})
		equal(t, p.CodeOf(err), want)
	}
}

func TestMemosLeaveHalfOfADevicesBudgetForItsSpends(t *testing.T) {
	w := newWorld(t)
	ada := w.open(100_00, 1)
	phone, longest, number := ada.phones[0], strings.Repeat("x", p.MaxMemoBytes), uint64(1)
	phone.sync(10_00)
	for ; phone.memo(phone, number, longest) == p.OK; number++ {
	}
	equal(t, number, 64)
	equal(t, phone.memo(phone, number, longest), p.OverBudget)
	w.restart()
	phone.pay(ada, 1_00)
	equal(t, phone.sync(0), p.OK)
	equal(t, w.view(ada.id).Devices[0].Heavy, false)
}

func TestAnUpdateListsTheAccountsThatWereRenamed(t *testing.T) {
	w := newWorld(t)
	ada, ben, cy := w.open(0, 1), w.open(0, 1), w.open(0, 1)
	rename := func(h *household) uint64 {
		equal(t, w.order(p.Action{Kind: p.RenameAccount, Account: h.id, Name: fmt.Sprint("name ", w.Height())}).Code, p.OK)
		return w.Height()
	}
	corrected := func(after, height uint64) string {
		var view p.View
		equal(t, w.Update(&p.Query{Account: ada.id, Height: height, CorrectedAfter: after}, &view), nil)
		return fmt.Sprint(fixture.Must((&p.Answer{Body: view.Update().Encode()}).Update()).Corrected())
	}
	start, first, second, last := w.Height(), rename(cy), rename(ben), rename(cy)
	equal(t, corrected(start, first), fmt.Sprint(p.Corrected{Accounts: []p.AccountID{cy.id}}))
	equal(t, corrected(first, second), fmt.Sprint(p.Corrected{Accounts: []p.AccountID{ben.id}}))
	w.restart()
	equal(t, corrected(start, last), fmt.Sprint(p.Corrected{Accounts: []p.AccountID{ben.id, cy.id}}))
	equal(t, corrected(last, last), fmt.Sprint(p.Corrected{}))
	equal(t, corrected(0, last), fmt.Sprint(p.Corrected{}))
	for range p.MaxCorrected - 2 {
		last = rename(ben)
	}
	equal(t, corrected(start, last), fmt.Sprint(p.Corrected{All: true}))
}

func TestASuspendedAccountsMemosAndPledgesAreFutile(t *testing.T) {
	w := newWorld(t)
	ada := w.open(100_00, 1)
	d := ada.phones[0]
	commands := verify(t, [][]byte{p.Memo{Device: d.Device, Of: d.Device, Number: 1}.Sign(coop.Ledger, d.Key), d.pledge(ada, aRequest).Sign(coop.Ledger, d.Key)})
	for _, isSuspended := range []bool{false, true} {
		for _, v := range commands {
			equal(t, w.Futile(v), isSuspended)
		}
		w.order(p.Action{Kind: p.Suspend, Account: ada.id})
	}
}
