package client_test

import (
	"encoding/base64"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const mebibyte = 1 << 20

// forever repeats a text, and counts what is read of it.
type forever struct {
	text string
	read int
}

func (f *forever) Read(b []byte) (int, error) {
	n := copy(b, f.text[f.read%len(f.text):])
	f.read += n
	return n, nil
}

// stretchBytes is what a till has on its disk of the stretches of some receipts.
func (m member) stretchBytes() (n int) {
	m = m.backup()
	for _, r := range fixture.Must(m.Receipts()) {
		stretches, _, err := m.HandIns(sales.Question{Received: r})
		if err != nil {
			panic(err)
		}
		n += len(slices.Concat(stretches...))
	}
	return n
}

// padded signs a receipt again, as a later spend with stretches of rubbish. With a forger's key, its grant is forged too.
func (m member) padded(text string, forger string, seq uint64, stretches int) string {
	r, key := fixture.Must(device.ParseReceipt(text)), m.Identity().Key
	p, s := &r.Payment, r.Grant.Result.Standing
	if forger != "" {
		key = fixture.Key(forger)
		r.Grant.Outcome.Epoch, s.Key, p.Epoch, p.Key = 9, protocol.PublicKeyOf(key), 9, protocol.PublicKeyOf(key)
		r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	}
	p.Meter, p.Seq, p.Total = s.Meter, seq+uint64(stretches)*protocol.StretchEntries, s.Allowance
	r.Stretches = slices.Repeat([]protocol.Stretch{{Sealed: make([]byte, 40<<10)}}, stretches)
	for i, h := range r.HandIns() {
		if h.Sign(m.n.Founding.Ledger, key); h.IsStretch() {
			r.Stretches[i].Signature = h.Signature
		}
	}
	return device.FormatReceipt(r)
}

func TestLong_ATillStopsReadingAnEndlessReceipt(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1_000_000_00)
	fixture.Must(n.client().Sync(n.soon(), payer.Device, 1_000_000_00))
	r := fixture.Must(device.ParseReceipt(payer.pay(shop, 1)))
	r.Payment.Seq, r.Payment.Total = 1_000_000_00, 1_000_000_00
	head := r.Encode()
	head = binary.AppendUvarint(head[:len(head)-1], r.Payment.Stretches())
	encode := base64.RawURLEncoding.EncodeToString
	for _, size := range []int{0, 40 << 10} {
		stretch := append(binary.AppendUvarint(nil, uint64(size)), make([]byte, size+len(protocol.Signature{}))...)
		all := append(slices.Clone(head), slices.Repeat(stretch, 6)...)
		whole := len(head) + (3-len(head)%3)%3 // base64 takes three bytes at a time
		for _, rest := range []*forever{{text: encode(all[whole:][:3*len(stretch)])}, {text: " \n"}} {
			if got, err := shop.ReadReceipt(io.MultiReader(strings.NewReader(device.ReceiptPrefix+encode(all[:whole])), rest)); rest.text == " \n" {
				fixture.WantCode(t, err, protocol.TooLarge)
			} else {
				require.NoError(t, err)
				require.LessOrEqual(t, len(got.Stretches), 8<<10, "each has a signature to check")
			}
			require.Less(t, rest.read, 17*mebibyte)
		}
	}
}

func TestLong_NobodyFillsATillOrTakesAnothersRoom(t *testing.T) {
	n := newNetwork(t)
	shop, cheat, honest := n.newMember(0), n.newMember(10_000_00), n.newMember(100_00)
	fixture.Must(n.client().Sync(n.soon(), cheat.Device, 10_000_00))
	text := cheat.pay(shop, 1)
	const shown, each = 4, 256 << 10
	for i := range uint64(shown) {
		fixture.Must(shop.Receive(cheat.padded(text, strings.Repeat("forger", int(i)+1), 1+i, 25)))
	}
	forged := shop.stretchBytes()
	require.Less(t, forged, mebibyte+shown*each)
	for i := range uint64(shown) {
		fixture.Must(shop.Receive(cheat.padded(text, "", 1+i, 100)))
	}
	require.Less(t, shop.stretchBytes()-forged, 8*mebibyte+shown*each)

	honest.spendMany(7000)
	long := honest.pay(shop, 1)
	require.Greater(t, len(long), each*4/3)
	r := fixture.Must(shop.Receive(long))
	require.Equal(t, []any{device.Saved, false, protocol.OK}, []any{r.Progress, r.NeedsPayer, r.Waits})

	s := shop.settle(true)
	require.Equal(t, []int{1, 2 * shown}, []int{len(s.Paid), len(s.Refused)})
	require.Less(t, shop.stretchBytes(), len(long), "a refused receipt is kept for good")
}

func TestLong_AnHonestReceiptSettlesThoughATillHasNoRoomForIt(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(300_00)
	n.HandOver()
	n.Pass(2 * ledgertest.Lifetime) // so the till cannot check the grant, and has little room
	fixture.Must(n.client().Sync(n.soon(), payer.Device, 300_00))
	payer.spendMany(28_000)
	text := payer.pay(shop, 20_00)
	r := fixture.Must(shop.Receive(text))
	fixture.WantCode(t, r.Delay(), device.TooLong)
	require.ErrorContains(t, r.Doubt(), "keep its text")

	for range 2 {
		require.Equal(t, 1, fixture.Must(n.client().Exchange(t.Context(), shop.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Waiting)
		shop = shop.backup()
		fixture.WantCode(t, fixture.Must(shop.Receipts())[0].Delay(), device.NeedsRest)
		require.Less(t, shop.stretchBytes(), protocol.MaxStretchBytes, "confirmed stretches leave their room")
	}
	for range 2 {
		fixture.WantCode(t, errOf(shop.Receive(text)), device.AlreadyReceived)
	}
	require.Len(t, fixture.Must(n.client().Exchange(t.Context(), shop.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Paid, 1)
	shop.expectBalance(20_00)
	require.Equal(t, protocol.OK, payer.barred())
}

// To be quick, the stretches are rubbish, and the test says in a sync's place that they are confirmed.
func TestLong_ATillTakesEveryStretchOfAReceiptThatIsLongerThanItReadsAtOnce(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(10_000_00)
	fixture.Must(n.client().Sync(n.soon(), payer.Device, 10_000_00))
	const stretches = 410
	text := payer.padded(payer.pay(shop, 1), "", 1, stretches)
	require.Greater(t, len(text), device.LongestReceipt(text))
	var end uint64
	for _, want := range []protocol.Code{device.TooLong, device.TooLong, protocol.OK} {
		_, _ = shop.Receive(text)
		open := fixture.Must(shop.Unsettled())
		require.Equal(t, want, open[0].Waits)
		piece, _, err := shop.HandIns(open[0])
		require.NoError(t, err)
		for _, raw := range piece {
			end += protocol.StretchEntries
			require.Equal(t, end-protocol.MaxTailEntries, fixture.Must(protocol.DecodeCommand(n.Founding.Ledger, raw)).HandIn.Seq)
		}
		open[0].HandedIn, open[0].Spent = true, true
		_, _, err = shop.Settle(sales.Answers{Questions: []*sales.Question{&open[0]}})
		require.NoError(t, err)
	}
	require.EqualValues(t, stretches*protocol.StretchEntries, end)
}
