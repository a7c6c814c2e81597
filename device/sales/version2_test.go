package sales

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestABillOfVersionTwoThatKeepsAPartIsNotCalledRefunded(t *testing.T) {
	old := Issued{State: IsConfirmed, Asked: 10_00, Payments: []Transfer{
		{ID: "1:1", State: IsConfirmed, Amount: 6_00}, {ID: "2:1", State: IsConfirmed, Amount: 10_00, Refunded: 10_00},
	}}
	var b Issued
	decode(codec.Append(nil, old.readVersion2), b.readVersion2)
	b.addUp()
	require.Equal(t, IsPartial, b.State)
	require.EqualValues(t, 4_00, b.Due)
}

// That release marked every sale under the number of a line that made one good.
func TestAnUpgradeGoesByTheSaleThatALineNamesAndByWhatWasRecouped(t *testing.T) {
	own, other := fixture.Spend(1, 10_00), fixture.Spend(1, 11_00)
	for name, c := range map[string]struct {
		named          protocol.Entry
		fate           protocol.Code
		recouped, paid bool
	}{
		"its own, which waits":       {named: own, paid: true},
		"its own, which was refused": {named: own, fate: protocol.Forked, paid: true},
		"its own, then recouped":     {named: own, fate: protocol.Forked, recouped: true},
		"another, while it waits":    {named: other},
		"another, and it is refused": {named: other, fate: protocol.Forked},
	} {
		context := Context{Standpoint: Standpoint{Roster: fixture.New("Test", 4).Roster}, Account: 1, Device: 1}
		id, at := protocol.SpendID{Device: 2, Seq: 1}, Line{protocol.Stamp{Epoch: context.Roster.Epoch(), Height: 5}, 1000}
		require.NoError(t, ordered.Memory().Update(func(store ordered.Writer) error {
			old := Open(store, context)
			s := &Sale{Kind: protocol.MovedBySpend, SpendID: id, From: 2, Entry: own, Marks: Shown | MadeGood, Line: at, Answer: Answer{Fate: c.fate, Stamp: at.Stamp}}
			old.add(s)
			post := func(kind protocol.Movement, from, to protocol.AccountID) {
				p := protocol.Posting{Kind: kind, Account: from, To: to, Amount: 10_00, Height: 5, Time: at.At, Ref: protocol.ClaimRef(id, c.named.ShortHash(), 3)}
				for line := range p.Lines() {
					old.add(new(saleOf(&line, old.Epoch)))
				}
			}
			if post(protocol.MovedByMakingGood, protocol.Reserve, 1); c.recouped {
				post(protocol.MovedByRecouping, 1, protocol.Reserve)
			}
			head := codec.Append(nil, old.head.readVersion2)
			head[0] = version2Format
			store.Put([]byte{theHead}, head)

			table := Open(store, context)
			s = table.get(s.Key)
			money, _ := table.paid(s)
			if bill, sale := table.judge(money), table.judge(s); c.paid != (bill.Progress == Confirmed) || c.paid != (sale.Why == wasMadeGood) {
				t.Errorf("%s: the sale is %v, and for its bill %v", name, sale.State, bill.State)
			}
			return nil
		}))
	}
}
