package protocol_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestAnOrderArrivesAsItWasSigned(t *testing.T) {
	key := fixture.Public("phone")
	for _, action := range []Action{
		{Kind: AddDevice, Account: 1, Replaces: []DeviceID{2, 5}, Key: key, Name: "phone", ReceiveOnly: true},
		{Kind: OpenAccounts, Openings: []Opening{{Name: "Ada", Recovery: key, Invited: true}}},
		{Kind: Invite, Account: 1, Key: key},
		{Kind: AcceptInvitation, Account: 1, Key: key, Name: "phone", Recovery: fixture.Public("paper")},
		{Kind: CapDevice, Account: 1, Device: 2, Amount: 3},
		{Kind: Honour, Account: 1, Device: 2, Amount: 3, First: 4},
		{Kind: ReportLost, Account: 1, Device: 2},
		{Kind: Pause, Account: 1},
		{Kind: ReplaceRecovery, Account: 1, Key: key},
		{Kind: SetLimit, Account: 1, Amount: 3},
		{Kind: ChangeCommittee, Committee: fixture.Committee(1, 4)},
		{Kind: Recover, Committee: fixture.Committee(1, 4), Archives: []int{0, 2, 3}, Handover: []byte{1}},
	} {
		raw := coop.Order(action, 1000)
		v := fixture.Must(coop.Verifier.Verify(raw))
		require.Equal(t, action, v.Order.Action)
		require.Equal(t, Time(1000), v.Order.Expires)
		require.Equal(t, CommandID(raw), v.ID())
		require.NotEqual(t, raw, coop.Order(action, 1000), "the same order given twice is two orders")

		var filed Order
		require.NoError(t, json.Unmarshal(fixture.Must(json.Marshal(v.Order)), &filed))
		require.Equal(t, *v.Order, filed)
	}
	fixture.WantCode(t, NewOrder(Action{Kind: SetLimit, Amount: -1}, 0).Check(coop.Ledger), Malformed)
}

func TestARecoveryKeepsTheArchivesOfAQuorumOfDifferentNodes(t *testing.T) {
	for _, archives := range [][]int{{0, 1}, {0, 1, 2, 2}, {1, 0, 2}, {0, 1, 4}} {
		order := NewOrder(Action{Kind: Recover, Committee: fixture.Committee(1, 4), Archives: archives}, 0)
		require.Equal(t, BadCommittee, CodeOf(order.Check(coop.Ledger)), archives)
	}
}

func errOf[T any](_ T, err error) error { return err }

func TestNoDeviceCanDemandMoreThanTheLargestShare(t *testing.T) {
	for demand, want := range map[Demand]Code{{AsMain: MaxShare, AsOther: MaxShare}: OK, {AsMain: MaxShare + 1}: Malformed, {AsOther: MaxShare + 1}: Malformed} {
		fixture.WantCode(t, errOf(coop.Verifier.Verify(sampleLog().Sync(1, 1, Request{Demand: demand}))), want)
	}
}

func TestAQueryArrivesAsItWasSignedWithinItsBounds(t *testing.T) {
	ask := func(q Query) (*Query, error) {
		return VerifyQuery(coop.Ledger, SignQuery(coop.Ledger, fixture.Key("phone"), q))
	}
	spends := []SpendID{{7, 1}, {7, 2}}
	q := fixture.Must(ask(Query{Limit: MaxPage, Spends: spends, ShortHashes: []ShortHash{{1}, {2}}}))
	require.Equal(t, []ShortHash{{1}, {2}}, q.ShortHashes)
	_, err := ask(Query{Limit: MaxPage + 1})
	fixture.WantCode(t, err, TooLarge)
	_, err = ask(Query{Spends: spends, ShortHashes: []ShortHash{{1}}})
	fixture.WantCode(t, err, Malformed)
	require.Equal(t, []int{MaxPage, 3}, []int{new(Query).PageSize(), (&Query{Limit: 3}).PageSize()})
}

func TestRubbishInAnAnswerIsAnError(t *testing.T) {
	for body, want := range map[string]Code{`{}`: OK, `{`: Malformed} {
		_, err := (&Answer{Body: []byte(body)}).View()
		fixture.WantCode(t, err, want)
	}
}

// A command gives a new order at each try if its action only sets something.
func TestAnOrderToChargeAMonthAtOnceSaysThatItIsOneMore(t *testing.T) {
	said := fmt.Sprint(Action{Kind: SetLevy, Levy: Levy{Monthly: 30_00}, AtOnce: true}.Describe())
	require.Contains(t, said, "on top of any already charged")
}
