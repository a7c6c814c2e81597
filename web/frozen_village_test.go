package web_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	members "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

// villageData is where readFrozen finds what release 4.0.0 kept: the business, and a village with parcels away.
const villageData = "../version4/business/"

type frozenVillage struct {
	frozenLedger
	t      *testing.T
	client *client.Client
}

func thawVillage(t *testing.T) frozenVillage {
	t.Parallel()
	l := replayLedger(t, villageData+"ledger", 4)
	l.Heartbeat()
	return frozenVillage{l, t, client.New(l.Founding, clienttest.Nodes{Committee: l.Committee}, client.Options{})}
}

func (frozenVillage) path(name string) string {
	return filepath.Join("../testdata/frozen/wallets", villageData, name)
}

func (v frozenVillage) file(name string) []byte { return fixture.Must(os.ReadFile(v.path(name))) }

func (v frozenVillage) device(name string) *device.Device {
	dir := v.t.TempDir()
	require.NoError(v.t, os.CopyFS(dir, os.DirFS(v.path(name))))
	home := struct{ device.Home }{folder.Open(dir)} // hides the stamp, by which the device would know that it is a copy
	return fixture.Must(device.Open(home, device.Config{Roster: v.Founding, Now: v.Now}))
}

// wantOpened opens a reply, after which the device must be able to pay just what the ledger has set aside for it, less what the ledger has yet to hear of.
func (v frozenVillage) wantOpened(d *device.Device, reply []byte, confirmed uint64, unheard protocol.Amount) {
	v.t.Helper()
	fixture.Must(client.Open(d, reply))
	status := fixture.Must(d.Status())
	require.Equal(v.t, confirmed, status.Confirmed)
	require.Positive(v.t, status.Remaining)
	require.Equal(v.t, v.Account(d.Identity().Account).Escrow-unheard, status.Remaining)
}

func TestFrozenParcelIsDeliveredAndFrozenReplyOpens(t *testing.T) {
	v := thawVillage(t)
	farm := v.device("farm")
	v.wantOpened(farm, v.file("farm.reply"), 1, 12_00+13_00)
	delivered := v.client.Deliver(t.Context(), [][]byte{v.file("farm.parcel")})[0]
	require.NoError(t, delivered.Err)
	v.wantOpened(farm, delivered.Reply, 2, 13_00)
	v.wantOpened(farm, v.file("farm.reply"), 2, 13_00)
	require.EqualValues(t, 3, fixture.Must(v.client.Sync(t.Context(), farm, 0)).Confirmed)
	require.EqualValues(t, -(11_00 + 12_00 + 13_00), v.Account(farm.Identity().Account).Balance)
}

func TestFrozenProofStillVerifies(t *testing.T) {
	v := thawVillage(t)
	proven, farm := fixture.Must(v.Founding.CheckProof(string(v.file("fare.proof")))), v.device("farm").Identity()
	require.Equal(t, []any{farm.Account, protocol.Amount(11_00), "fare"}, []any{proven.From, proven.Amount, proven.Ref})
}

func TestFrozenPledgeKeepsItsBillFromBeingPaidTwice(t *testing.T) {
	v := thawVillage(t)
	laptop := members.Account{Device: v.device("laptop")}
	pay := func() protocol.Code {
		draft := fixture.Must(laptop.Read(v.texts["pledged bill"]))
		laptop.Ask(t.Context(), v.client, &draft)
		_, err := laptop.Pay(t.Context(), v.client, device.Name{Text: "seed"}, draft)
		return protocol.CodeOf(err)
	}
	require.Equal(t, protocol.Pledged, pay())
	fixture.Must(v.client.Sync(t.Context(), v.device("phone"), 0))
	require.EqualValues(t, "already_paid", pay())
}

func TestLong_FrozenWalletOpensItsReplyAndHandsBackWhatItCarries(t *testing.T) {
	v := thawVillage(t)
	var mill struct {
		Databases json.RawMessage
		Shown     struct{ Bag object }
	}
	readFrozen(t, villageData+"mill", &mill)
	site, phone := v.serve(t), browsertest.NewBrowser(t)
	phone.Open(site.Origin+"/icon.svg").Until("the old records", restoreStores, string(mill.Databases))
	phone.Crash()
	carrier := member{t: t, phone: phone, Page: phone.Open(site.Origin)}
	carrier.See("Mill", "Get paid")
	var bag []wallet.Carried
	carrier.ask(&bag, "parcels", nil)
	wantAllOf(t, mill.Shown.Bag, object{"parcels": bag})

	carrier.ask(new(any), "openReply", wallet.Handed{File: v.file("mill.reply")})
	require.Equal(t, v.Account(frozenMill).Escrow-1_20, carrier.remaining())

	site.NoSignal.Store(false)
	carrier.ask(new(any), "deliverParcels", nil)
	replies := make([]wallet.Handed, len(bag))
	for i, carried := range bag {
		carrier.ask(&replies[i], "reply", wallet.ParcelID{ID: carried.ID})
	}
	v.wantOpened(v.device("orchard"), replies[0].File, 1, 0)
	v.wantOpened(v.device("farm"), replies[1].File, 2, 13_00)
}
