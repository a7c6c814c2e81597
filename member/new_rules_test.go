package member_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A stall is a payer and a shop, each with a grant from a ledger that has a backup.
type stall struct {
	*testing.T
	live, backup *ledgertest.Committee
	payer, shop  *device.Device
}

func newStall(t *testing.T, rules int) *stall {
	s := &stall{T: t, live: ledgertest.Found(ledgertest.Options{Rules: rules}), backup: ledgertest.Found(ledgertest.Options{Rules: rules})}
	open := func(name string) *device.Device {
		id := device.Identity{Key: fixture.Key(name)}
		id.Account, id.Device = s.live.Open(1000, id.Key)
		s.backup.Open(1000, id.Key)
		d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: s.live.Founding, Now: func() time.Time { return s.live.Now() }}, id))
		offer := fixture.Must(d.Ask(500))
		fixture.Must(d.Adopt(s.live.Confirm(offer.Command)))
		s.backup.Confirm(offer.Command)
		return d
	}
	s.payer, s.shop = open("payer"), open("shop")
	return s
}

// pay makes so many payments of 1 that the last one's tail is signed, if its grant is of version 4.
func (s *stall) pay() (receipt string) {
	for range 20 {
		receipt = fixture.Must(s.payer.Pay(device.Bill{To: s.shop.Identity().Account, Amount: 1})).Receipt
	}
	return receipt
}

func (s *stall) visit(d *device.Device) (client.Exchanged, error) {
	return client.New(d.Roster(), clienttest.Nodes{Committee: s.live}, client.Options{Patience: time.Hour}).Exchange(s.Context(), d, client.Plan{Why: client.Urgent})
}

func (s *stall) acceptLoss() {
	s.backup.Pass(s.live.Now().Sub(s.backup.Now()) + time.Minute)
	s.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: s.backup.Roster().Committee().Next(), Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	s.backup.Pass(time.Second)
	s.live = s.backup
}

func (s *stall) moveToVersion4() {
	next := s.live.Roster().Committee().Next()
	next.Rules = 4
	s.live.Order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: next})
	s.live.Pass(time.Second)
}

func (s *stall) wantTakings(amount protocol.Amount) {
	s.Helper()
	require.Equal(s, protocol.OK, s.live.Account(s.payer.Identity().Account).Devices[0].Barred)
	require.Equal(s, amount, s.live.Account(s.shop.Identity().Account).Balance)
}

// isOfVersion4 reports whether a receipt's tail is one that version 3 cannot read.
func (s *stall) isOfVersion4(receipt string) bool {
	roster := s.payer.Roster()
	verifier := fixture.Must(roster.Verifiers(protocol.SecretsOf(fixture.Seal))(roster.Epoch()))
	verifier.Rules = 3
	return fixture.Must(verifier.Verify(protocol.Command{HandIn: &fixture.Must(device.ParseReceipt(receipt)).Payment}.Encode(roster.Ledger))).LaterTail
}

func TestADeviceThatLearnsOfVersion4PaysInTheOldFormUntilItHasANewGrant(t *testing.T) {
	s := newStall(t, 3)
	fixture.Must(s.shop.Receive(s.pay()))
	s.moveToVersion4()
	require.NoError(t, s.payer.Learn(s.live.Roster()))
	receipt := s.pay()
	require.False(t, s.isOfVersion4(receipt))
	fixture.Must(s.shop.Receive(receipt))
	require.Len(t, fixture.Must(s.visit(s.shop)).Paid, 2)
	s.wantTakings(40)

	s.pay() // Its next sync is cut, and has entries from before the change and after it.
	require.EqualValues(t, 60, fixture.Must(s.visit(s.payer)).Synced.Confirmed)
	receipt = s.pay()
	require.True(t, s.isOfVersion4(receipt))
	fixture.Must(s.shop.Receive(receipt))
	require.Len(t, fixture.Must(s.visit(s.shop)).Paid, 1)
	s.wantTakings(80)
}

func TestALossOfRelaysAndCutSyncsBarsNobodyAndLosesNoPayment(t *testing.T) {
	s := newStall(t, 4)
	fixture.Must(s.shop.Receive(s.pay()))
	fixture.Must(s.visit(s.shop))
	s.pay()
	fixture.Must(s.visit(s.payer))
	fixture.Must(s.shop.Receive(s.pay()))
	s.acceptLoss()
	for _, d := range []*device.Device{s.shop, s.shop, s.payer, s.payer, s.shop} {
		_, err := s.visit(d)
		require.Contains(t, []error{nil, device.ErrOvertaken}, err)
	}
	s.wantTakings(60)
	require.Zero(t, fixture.Must(s.shop.Status()).Waiting)
}

// The payer has followed a handover that is lost, so it can never sync again. Its payee must still be paid (bug 3461).
func TestALossOfTheMoveToVersion4BarsNoPayerAndItsReceiptsSettleOnceThatIsMadeAgain(t *testing.T) {
	s := newStall(t, 3)
	s.moveToVersion4()
	fixture.Must(s.visit(s.payer))
	s.live.Pass(2 * ledgertest.Lifetime) // Its receipts then leave the handover out, so the shop does not follow that.
	fixture.Must(s.visit(s.payer))
	receipt := s.pay()
	require.True(t, s.isOfVersion4(receipt))
	require.Equal(t, protocol.UnknownCommittee, fixture.Must(s.shop.Receive(receipt)).Why)

	s.acceptLoss()
	_, err := s.live.Submit(fixture.Must(s.payer.Report()).Command)
	fixture.WantCode(t, err, protocol.NewerVersion)
	for range 2 {
		_, err = s.visit(s.shop)
		require.Contains(t, []error{nil, device.ErrOvertaken}, err)
	}
	s.wantTakings(0)
	require.Equal(t, 1, fixture.Must(s.shop.Status()).Waiting)

	s.moveToVersion4()
	require.Len(t, fixture.Must(s.visit(s.shop)).Paid, 1)
	s.wantTakings(20)
}
