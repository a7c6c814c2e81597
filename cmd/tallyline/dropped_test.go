package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestReceiveFailsForEveryDoubtThatIsNotTheSellersToWeigh(t *testing.T) {
	config := device.Config{Roster: ledgertest.New(t).Founding, Light: true}
	d := fixture.Must(device.Create(new(device.Memory), config, device.Identity{Key: ledgertest.NewKey()}))
	for why, fails := range map[protocol.Code]bool{
		device.Stranded: true, device.ConfirmedBeforeLoss: true, device.RestoredCopy: true, device.WrongTill: true, device.ReceiptExpired: true,
		device.NewAccount: false, device.PayerLost: false, device.NeedsPayer: false, device.MuchUnconfirmed: false, device.OutsideTerms: false,
	} {
		_, err := judged(d, member.Verdict{Taken: sales.Taken{Received: device.Received{Progress: device.Pending, Why: why}}, Doubt: sales.DoubtOf(why)})
		require.Equal(t, fails, err != nil, why)
	}
}

func TestRetiringADroppedDevicePromisesNoHandingIn(t *testing.T) {
	var text strings.Builder
	retired{Waiting: 1, dropped: true, unconfirmed: true}.Text(&text)
	require.NotContains(t, text.String(), "goes on handing in")
	require.Contains(t, text.String(), "payments are not confirmed")
}

func TestOnlyItsAccountsRecoveryKeyAddsADroppedDeviceAgain(t *testing.T) {
	config := device.Config{Roster: ledgertest.New(t).Founding, Light: true}
	d := fixture.Must(device.Create(new(device.Memory), config, device.Identity{Key: ledgertest.NewKey(), Account: 1, Device: 1}))
	mayAdd := func(account protocol.AccountID, stewards ...string) bool {
		s := session{Client: client.New(config.Roster, nil, client.Options{}), account: account, flags: &accessFlags{stewards: stewards}}
		return s.hasDropped(d)
	}
	require.False(t, mayAdd(1), "it is in use")
	require.Equal(t, device.ErrDropped, d.Drop())
	require.True(t, mayAdd(1))
	require.False(t, mayAdd(2))
	require.False(t, mayAdd(1, "ada.key"))
}

func TestRetiringADroppedDeviceClaimsToFreeNoPlace(t *testing.T) {
	var text strings.Builder
	retired{dropped: true}.Text(&text)
	require.NotContains(t, text.String(), "place is free")
	require.Contains(t, text.String(), "report it lost there")
}
