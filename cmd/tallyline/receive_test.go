package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
)

func payerAndShop(t *testing.T) (payer, shop *device.Device) {
	c := ledgertest.New(t)
	open := func() *device.Device {
		key := ledgertest.NewKey()
		account, id := c.Open(100_00, key)
		d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Founding, Now: c.Now, Light: true}, device.Identity{Key: key, Account: account, Device: id}))
		fixture.Must(client.New(c.Founding, clienttest.Nodes{Committee: c}, client.Options{}).Sync(t.Context(), d, 50_00))
		return d
	}
	return open(), open()
}

func TestSeveralReceiptsAreRefusedAndNoneIsPassedOverInSilence(t *testing.T) {
	payer, shop := payerAndShop(t)
	var texts, images []string
	for _, name := range []string{"a", "b"} {
		receipt, path := fixture.Must(payer.Pay(device.Bill{To: shop.Identity().Account, Amount: 1})).Receipt, filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(receipt), 0o600))
		texts, images = append(texts, path), append(images, fixture.Must(saveCodes(path+".png", receipt))...)
	}
	for _, files := range [][]string{texts, images} {
		fixture.Must(readReceipt(shop, files[:1]))
		_, err := readReceipt(shop, files)
		require.ErrorContains(t, err, "once for each")
	}
	fixture.Must(readReceipt(shop, []string{images[0], images[0]}))
	_, err := readReceipt(shop, []string{"-", texts[1]})
	require.ErrorContains(t, err, "once for each")
}

func TestARequestWhoseNoteEndsLikeAnImagesNameCanBePaid(t *testing.T) {
	payer, shop := payerAndShop(t)
	uri := fixture.Must(shop.Invoice(5_00))
	require.True(t, strings.Contains(uri, "?"))
	for _, before := range []string{"", " "} {
		require.EqualValues(t, 5_00, fixture.Must(readRequest(payer, before+uri+"&"+member.NoteOption+"=poster.png")).Amount)
	}
}
