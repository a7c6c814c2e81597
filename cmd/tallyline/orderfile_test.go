package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func textOf(result interface{ Text(io.Writer) }) string {
	var text strings.Builder
	result.Text(&text)
	return text.String()
}

// limitsAfter drafts a list of limits in two parts, as one who has seen the committee's newest block.
func limitsAfter(committee *ledgertest.Committee, account protocol.AccountID) (orders steward.Orders) {
	for range 2 {
		order := steward.Draft(protocol.Action{Kind: protocol.SetLimits, Limits: []protocol.NewLimit{{Account: account}}}, committee.Now())[0]
		order.Seen = committee.Roster().PointOf(committee.Latest().Outcome)
		orders = append(orders, order)
	}
	return orders
}

func TestASignerIsShownThatAnOrderCanFallOnALaterNumber(t *testing.T) {
	committee := ledgertest.New(t)
	account, _ := committee.Open(0)
	for name, loosen := range map[string]func(*protocol.Order){
		"offline": func(o *protocol.Order) { o.Offline = true },
		"no roll": func(o *protocol.Order) { o.Seen.Roll = protocol.Roll{} },
	} {
		orders := limitsAfter(committee, account)
		file, proposal := &orderFile{roster: committee.Roster(), orders: orders}, proposalSummary{State: steward.Waiting, Actions: []string{"", ""}, orders: orders}
		inFile, inInbox := textOf(file.summary()), textOf(proposal)
		loosen(orders[1])
		require.NotEqual(t, inFile, textOf(file.summary()), name)
		require.NotEqual(t, inInbox, textOf(proposal), name)
	}
}

func TestASignerIsWarnedOfAFileFromBeforeAnAcceptedLossAndOfNoOther(t *testing.T) {
	committee := ledgertest.New(t)
	account, _ := committee.Open(0)
	shown := func(orders steward.Orders) string {
		return textOf((&orderFile{roster: committee.Roster(), orders: orders}).summary())
	}
	before := limitsAfter(committee, account)
	committee.HandOver()
	require.NotContains(t, shown(before), "other members")

	next := committee.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	committee.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4}})
	committee.Pass(time.Second)
	require.Contains(t, shown(before), "other members")
	require.NotContains(t, shown(limitsAfter(committee, account)), "other members")
}

func TestASignerIsNotShownTooEarlyADateForAnOfflineDraftThatNamesAHeightWithNoRoll(t *testing.T) {
	committee := ledgertest.New(t)
	committee.Heartbeat()
	order := limitsAfter(committee, 1)[0]
	order.Offline, order.Seen.Roll, order.Seen.Height = true, protocol.Roll{}, committee.Height()+10
	orders := steward.Orders{order}
	orders.Sign(committee.Founding.Ledger, committee.Stewards...)

	committee.Pass(24 * time.Hour)
	account, _ := committee.Open(0)
	opened := committee.Latest().Outcome.Time
	require.EqualValues(t, 1, account)
	for committee.Height() <= order.Seen.Height {
		committee.Heartbeat()
	}
	require.Equal(t, protocol.OK, committee.Confirm(protocol.Command{Order: order}.Encode(committee.Founding.Ledger)).Result.Code)
	require.GreaterOrEqual(t, orders.NumbersAsOf(), opened, "it fell on a number that was given out after the date that its signers were shown")
}
