package node_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Ada pays the shop as entries 1 and 3, and the mill as entry 2. Her device also signs another entry 2, to the shop, and is barred for it.
// The stranger has never paid her, nor been paid by her.
func TestAMemberLearnsNothingOfAStrangersDevices(t *testing.T) {
	c := startCommittee(t, 1, nil)
	ada, shop, mill, stranger := c.enrol(), c.enrol(), c.enrol(), c.enrol()
	fixture.Must(c.client.Sync(c.ctx, ada.device, 0))
	var payments []protocol.Payment
	for _, to := range []*member{shop, mill, shop} {
		payments = append(payments, fixture.Must(device.ParseReceipt(fixture.Must(ada.device.Pay(device.Bill{To: to.Account, Amount: 5})).Receipt)).Payment)
	}
	fixture.Must(c.client.Sync(c.ctx, ada.device, 0))
	handIn := func(p protocol.Payment) protocol.Code {
		return fixture.Must(c.client.Submit(c.ctx, protocol.Command{HandIn: &p}.Encode(c.Roster.Ledger))).Result.Code
	}
	require.Equal(t, handIn(payments[0]), handIn(payments[2]), "a receipt tells whether its payer has paid since")
	fork := payments[1]
	fork.Entry.To, fork.Entry.Amount = shop.Account, 4
	fork.Sign(c.Roster.Ledger, ada.Key)
	handIn(fork)
	fixture.Must(c.client.Sync(c.ctx, stranger.device, 0)) // so that the client has a height after the bar

	type told struct {
		Confirmed, Line bool
		Barred          protocol.Code
	}
	ask := func(key ed25519.PrivateKey, account protocol.AccountID, seq uint64, entry, shown *protocol.Payment) told {
		q := protocol.Query{Kind: protocol.QuerySpends, Account: account, Spends: []protocol.SpendID{{Device: ada.Device, Seq: seq}}}
		if entry != nil && entry.IsStretch() {
			q.ShortHashes = make([]protocol.ShortHash, 1)
		} else if entry != nil {
			q.ShortHashes = []protocol.ShortHash{entry.Entry.ShortHash()}
		}
		if shown != nil {
			q.Shown = []protocol.Shown{shown.Shown()}
		}
		v := fixture.Must(c.client.Reader(key).Read(c.ctx, q)).Spends[0]
		return told{v.Confirmed, v.Line != nil, v.Barred}
	}
	fates := func(m *member) []protocol.Fate {
		var q protocol.Query
		for seq := range uint64(5) {
			q.Spends = append(q.Spends, protocol.SpendID{Device: ada.Device, Seq: seq})
		}
		return c.update(0, m, q).Fates
	}

	require.Equal(t, told{true, true, protocol.Forked}, ask(ada.Key, ada.Account, 2, nil, nil), "her own")
	require.Equal(t, told{true, false, protocol.Forked}, ask(shop.Key, shop.Account, 2, &fork, &fork), "a payee who was cheated")
	require.Equal(t, told{true, true, protocol.OK}, ask(shop.Key, shop.Account, 1, &payments[0], &payments[0]), "one who was paid")
	for seq := range uint64(5) {
		require.Zero(t, ask(stranger.Key, stranger.Account, seq, nil, nil), "a stranger, of entry %d", seq)
	}
	require.Zero(t, ask(stranger.Key, stranger.Account, 2, &fork, &fork), "another's receipt")
	require.Zero(t, ask(shop.Key, shop.Account, 2, &fork, nil), "no signature")
	require.Zero(t, ask(shop.Key, shop.Account, 2, &payments[0], &payments[0]), "the signature of another number")
	require.Zero(t, ask(shop.Key, shop.Account, 1, &fork, &payments[0]), "the signature of another entry")
	stretch := payments[1]
	stretch.Entry = protocol.Entry{}
	stretch.Sign(c.Roster.Ledger, ada.Key)
	require.Equal(t, told{Confirmed: true}, ask(shop.Key, shop.Account, 2, &stretch, &stretch), "a stretch")
	require.Zero(t, ask(shop.Key, shop.Account, 3, &stretch, &stretch), "a stretch that ends elsewhere")
	require.Zero(t, ask(stranger.Key, stranger.Account, 2, &stretch, &fork), "another's receipt as a stretch")
	require.Equal(t, []protocol.Fate{0, 0, 0, 0, 0}, fates(stranger))
	require.Equal(t, []protocol.Fate{0, protocol.Credited, 0, protocol.Credited, 0}, fates(shop))

	stolen := fixture.Key("stolen")
	added := fixture.Must(c.client.Order(c.ctx, protocol.Action{Kind: protocol.AddDevice, Account: ada.Account, Key: protocol.PublicKeyOf(stolen)}, fixture.Key("member 0's paper")))
	fixture.Must(c.client.Order(c.ctx, protocol.Action{Kind: protocol.ReportLost, Account: ada.Account, Device: added.Device}, stolen))
	require.Zero(t, ask(stolen, ada.Account, 3, &fork, nil), "a thief, of her other device")
}
