package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	p "ferrowmere.coop/tallyline/protocol"
)

func lossOf(next *p.Committee) p.Action {
	action := p.Action{Kind: p.Recover, Committee: next, Plan: new(p.Plan)}
	for place := range next.Nodes {
		action.Archives = append(action.Archives, place)
	}
	return action
}

func (w *world) skipNumbers() {
	equal(w, w.order(lossOf(fixture.Committee(w.Epoch()+1, 4))).Code, p.OK)
	w.wait(1000)
}

func TestNoNumberThatLostBlocksGaveOutIsGivenAgain(t *testing.T) {
	for _, changedFirst := range []bool{false, true} {
		lost, kept := newWorld(t), newWorld(t)
		for _, w := range []*world{lost, kept} {
			w.LowerCeilings(4, 5)
			w.replica.LowerCeilings(4, 5)
			w.open(100, 1)
		}
		lost.open(100, 1)
		last := lost.open(100, 2)
		equal(t, lost.order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "one too many"}}}).Code, p.LedgerFull)
		equal(t, lost.order(p.Action{Kind: p.AddDevice, Account: last.id, Key: fixture.Public("one too many")}).Code, p.LedgerFull)

		if changedFirst {
			equal(t, kept.order(p.Action{Kind: p.ChangeCommittee, Committee: fixture.Committee(1, 4)}).Code, p.OK)
		}
		kept.skipNumbers()
		newcomer := kept.open(100, 1)
		require.Greater(t, newcomer.id, last.id)
		require.Greater(t, newcomer.phones[0].Device, last.phones[1].Device)

		equal(t, lost.order(p.Action{Kind: p.ChangeCommittee, Committee: fixture.Committee(1, 4)}).Code, p.OK)
		equal(t, lost.open(100, 1).id, last.id+1) // Any handover brings more numbers.
	}
}

func TestOnlyALossThatIsAcceptedUnderTheSecondRulesSkipsNumbers(t *testing.T) {
	for rules := 1; rules <= 2; rules++ {
		for _, loss := range []bool{false, true} {
			c := ledgertest.Found(ledgertest.Options{Rules: rules})
			next := fixture.Committee(1, 7)
			next.Rules = rules
			action := lossOf(next)
			if !loss {
				action.Archives = nil
			}
			c.Order(action)
			c.Heartbeat()
			id, _ := c.Open(100)
			require.Equal(t, rules == 2 && loss, id > 1, "rules %d, loss %t", rules, loss)
		}
	}
}

func TestAVacantNumberHoldsWhatIsPaidToItAndOwesNothing(t *testing.T) {
	w := newWorld(t)
	payer := w.open(100_00, 1)
	phone, ana, nobody := payer.phones[0], &household{id: 2}, &household{id: 70_000}
	w.skipNumbers()
	w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 1_00, Share: 1000}})
	newcomer := w.open(100_00, 1)
	phone.sync(0)
	before := w.Height()
	phone.pay(ana, 5_00)
	phone.pay(nobody, 2_00)
	equal(t, phone.sync(0), p.OK)
	w.wait(32 * 24 * 60 * 60 * 1000)
	equal(t, w.view(newcomer.id).Balance, -1_00) // The round of dues crosses the gap in one block.
	held := w.view(ana.id)
	require.True(t, held.Vacant && held.Balance == 5_00 && held.DuesOwed == 0, "%+v", held)

	listed := func(height uint64) (ids []p.AccountID) {
		for _, v := range fixture.Must(w.Accounts(&p.Query{Height: height})).Accounts {
			ids = append(ids, v.Account)
		}
		return ids
	}
	require.Equal(t, []p.AccountID{0, payer.id, newcomer.id}, listed(before))
	require.Equal(t, []p.AccountID{0, payer.id, ana.id, nobody.id, newcomer.id}, listed(w.Height()))
	overview := fixture.Must(w.Overview(w.Height()))
	equal(t, fmt.Sprint(overview.Accounts, overview.Devices, overview.Sum), "2 2 0.00")

	for _, action := range []p.Action{
		{Kind: p.SetLimit, Account: ana.id, Amount: 1}, {Kind: p.SetLimits, Limits: []p.NewLimit{{Account: ana.id, Limit: 1}}}, {Kind: p.Reinstate, Account: ana.id},
		{Kind: p.Invite, Account: ana.id}, {Kind: p.AddDevice, Account: ana.id}, {Kind: p.PayOut, To: ana.id, Amount: 1},
	} {
		require.Equal(t, p.UnknownAccount, w.order(action).Code, action.Kind)
	}
	require.Error(t, w.AdmitDevice(2, p.PublicKey{}), "anybody can sign with the zero key")

	equal(t, w.order(p.Action{Kind: p.PayOut, Account: nobody.id, To: payer.id, Amount: 2_01}).Code, p.NoFunds)
	equal(t, w.order(p.Action{Kind: p.PayOut, Account: nobody.id, To: payer.id, Amount: 2_00}).Code, p.OK)
	reopen := func(id p.AccountID) p.Code {
		return w.order(p.Action{Kind: p.ReopenAccount, Account: id, Name: "Ana", Amount: 50_00, Key: fixture.Public("Ana")}).Code
	}
	before = w.Height()
	equal(t, reopen(ana.id), p.OK)
	for _, id := range []p.AccountID{p.Reserve, ana.id, newcomer.id, newcomer.id + 1} {
		equal(t, reopen(id), p.UnknownAccount)
	}
	open := w.view(ana.id)
	require.True(t, !open.Vacant && !open.Closed && open.Free == 55_00 && open.DuesOwed == 0, "%+v", open)
	require.Empty(t, fixture.Must(w.Account(before, ana.id)).Name, "nodes must agree about an earlier height")

	var checkpoint, again bytes.Buffer
	fixture.Must(w.Snapshot().WriteTo(&checkpoint))
	w.restart()
	fixture.Must(w.Snapshot().WriteTo(&again))
	require.Equal(t, checkpoint.Bytes(), again.Bytes())
	require.Less(t, checkpoint.Len(), 10_000)
	require.Len(t, listed(w.Height()), 5, "the books must still name a number that was paid, and paid back")
	equal(t, w.open(1, 1).id, newcomer.id+1)
}

func TestADeviceRegainsItsNumberOnlyWithItsStandingAndTheRecoveryKey(t *testing.T) {
	lost, kept := ledgertest.New(t), ledgertest.New(t)
	sheet, key := fixture.Key("sheet"), ledgertest.NewKey()
	for _, c := range []*ledgertest.Committee{lost, kept} {
		c.Order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Ana", Limit: 100, Recovery: p.PublicKeyOf(sheet)}, {Name: "Zed"}}})
	}
	id := lost.Order(p.Action{Kind: p.AddDevice, Account: 1, Key: p.PublicKeyOf(key)}).Device
	segment := p.NewSegment(id, 1, p.Hash{}, nil)
	sync := p.SignSync(lost.Roster().Ledger, key, segment, segment.HeadAt(0), p.Request{Number: 1})
	standing := lost.Confirm(sync)
	kept.Order(lossOf(fixture.Committee(1, 7)))
	kept.Heartbeat()
	later := kept.Order(p.Action{Kind: p.AddDevice, Account: 1, Key: fixture.Public("later")}).Device

	regain := func(signer string, change func(*p.Action)) p.Code {
		action := p.Action{Kind: p.RegainDevice, Account: 1, Device: id, Key: p.PublicKeyOf(key), Standing: standing.Encode()}
		change(&action)
		order := p.NewOrder(action, p.TimeOf(kept.Now())+1000)
		order.Seen = kept.Roster().PointOf(kept.Latest().Outcome)
		order.Sign(kept.Roster().Ledger, fixture.Key(signer))
		f, err := kept.Submit(p.Command{Order: order}.Encode(kept.Roster().Ledger))
		if err != nil {
			return p.CodeOf(err)
		}
		return f.Result.Code
	}
	forged, unsigned := *standing, *standing
	forged.Result.Standing, unsigned.Votes = new(*standing.Result.Standing), standing.Votes[1:]
	forged.Result.Standing.Device++
	for name, change := range map[string]func(*p.Action){
		"another number":  func(a *p.Action) { a.Device++ },
		"another key":     func(a *p.Action) { a.Key = fixture.Public("thief") },
		"another account": func(a *p.Action) { a.Account++ },
		"a forged result": func(a *p.Action) { a.Device, a.Standing = id+1, forged.Encode() },
		"too few votes":   func(a *p.Action) { a.Standing = unsigned.Encode() },
	} {
		require.Equal(t, p.BadProof, regain("sheet", change), name)
	}
	equal(t, regain("thief", func(*p.Action) {}), p.NotAllowed)
	equal(t, regain("sheet", func(*p.Action) {}), p.OK)
	equal(t, regain("sheet", func(*p.Action) {}), p.AlreadyEnrolled)
	devices := kept.Account(1).Devices
	require.Equal(t, []p.DeviceID{id, later}, []p.DeviceID{devices[0].Device, devices[1].Device})
	equal(t, kept.Confirm(sync).Result.Code, p.OK)
}

func TestNodesThatGoOnFromOldDisksGiveNoNumberAgain(t *testing.T) {
	if knownbug.Shown(t, 2450, "has the lost member's number") {
		return
	}
	lost, kept := newWorld(t), newWorld(t)
	ana, newcomer := lost.open(100, 1), kept.open(50, 1)
	if kept.skipNumbers(); newcomer.id == ana.id {
		t.Error("the newcomer has the lost member's number")
	}
}
