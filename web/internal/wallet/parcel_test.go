package wallet

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// villager returns a member who has no signal from now on.
func (n town) villager() *phone {
	p := n.member()
	p.use(noSignal)
	return p
}

func (p *phone) pack(label string) Handed {
	return fixture.Must(p.PackParcel(p.t.Context(), Label{label}))
}

func (p *phone) takeParcel(h Handed) ParcelID {
	return ParcelID{fixture.Must(p.TakeParcel(p.t.Context(), h)).ID}
}

func (p *phone) parcels() []Carried { return fixture.Must(p.Parcels(p.t.Context(), None{})) }

func (p *phone) deliver() { fixture.Must(p.DeliverParcels(p.t.Context(), None{})) }

func (p *phone) handBack(id ParcelID, to *phone) Opened {
	return fixture.Must(to.OpenReply(p.t.Context(), Handed{Text: fixture.Must(p.Reply(p.t.Context(), id)).Text}))
}

func TestAStallSpendsItsTakingsAfterOneTripOfACarrier(t *testing.T) {
	n := newTown(t)
	stall, payer, carrier := n.member(), n.member(), n.member()
	stall.carry("900")
	payer.carry("100")
	stall.use(noSignal)
	request := stall.ask("80")
	stall.take(payer.pay(request, 0), request)

	parcel := stall.pack(" Bakery ")
	id := carrier.takeParcel(Handed{Text: parcel.Text})
	require.Equal(t, id, carrier.takeParcel(Handed{File: parcel.File}), "the code and the file are one parcel")
	carrier.use(noSignal)
	fixture.WantCode(t, errOf(carrier.DeliverParcels(t.Context(), None{})), protocol.Unavailable)
	require.Equal(t, Carrying{Waiting: 1}, carrier.view().Carrying)

	n.Pass(day)
	carrier = carrier.backup()
	carrier.deliver()
	require.Equal(t, Carrying{Done: 1}, carrier.view().Carrying)
	require.Equal(t, "Bakery", carrier.parcels()[0].Label)
	n.Pass(day)
	require.NotZero(t, carrier.backup().handBack(id, stall).AsOf)
	view := stall.view()
	require.Equal(t, []any{protocol.Amount(80_00), protocol.Amount(580_00), 0}, []any{view.Balance, view.Remaining, view.Unconfirmed})

	stall.use(nil)
	stall.pay(payer.ask("550"), 0)
	n.Pass(time.Minute)
	view = stall.sync()
	require.Zero(t, carrier.handBack(id, stall).AsOf, "it has had newer news")
	require.Equal(t, view.Remaining, stall.view().Remaining)

	fixture.Must(carrier.RemoveParcel(t.Context(), id))
	require.Empty(t, carrier.parcels())
	require.NotContains(t, fmt.Sprint(carrier.lists), bagLists+"0")
}

func TestACarriersOwnSyncDoesNotOvertakeAParcelWheneverSignalComes(t *testing.T) {
	for failures := range int64(24) {
		n := newTown(t)
		ada, carrier := n.member(), n.member()
		fixture.Must(ada.SetWant(t.Context(), Carry{"400"}))
		id := carrier.takeParcel(ada.pack("Ada"))
		fare := carrier.ask("2")
		carrier.take(ada.pay(fare, 0), fare)

		var calls atomic.Int64
		carrier.use(func(deliver func()) error {
			if calls.Add(1) <= failures {
				return errNoSignal
			}
			deliver()
			return nil
		})
		for err := errNoSignal; err != nil; {
			_, err = carrier.Sync(t.Context(), SyncWish{})
		}
		require.Equal(t, client.Done, carrier.handBack(id, ada).Next)
		require.EqualValues(t, 398_00, ada.view().Remaining, failures)
		require.EqualValues(t, 2_00, carrier.view().Balance)
	}
}

func TestAReplySaysThatItHasNoRefillIfALaterPaymentHasOvertakenItsParcel(t *testing.T) {
	n := newTown(t)
	ada, shop, carrier := n.member(), n.member(), n.member()
	fixture.Must(ada.SetWant(t.Context(), Carry{"400"}))
	id := carrier.takeParcel(ada.pack("Ada"))
	shop.take(ada.pay(shop.ask("2"), 0), nil)
	shop.sync()
	carrier.deliver()
	overtaken := carrier.handBack(id, ada).Next == client.Overtaken
	require.Equal(t, ada.view().Remaining < 398_00, overtaken)
}

// noParcels are nodes of an earlier release.
type noParcels struct {
	*unhedged
	deliveries atomic.Int64
}

func (n *noParcels) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if protocol.IsDelivery(query) {
		n.deliveries.Add(1)
		return nil, protocol.Malformed.Err()
	}
	return n.unhedged.Read(ctx, node, query)
}

func TestAParcelThatTheNodesWillNotTakeWaitsAndStopsNoSyncOfItsCarrier(t *testing.T) {
	n := newTown(t)
	ada, carrier := n.villager(), n.member()
	id, old := carrier.takeParcel(ada.pack("Ada")), &noParcels{unhedged: carrier.nodes}
	carrier.config.Transport = old
	carrier.take(ada.pay(carrier.ask("2"), 0), nil)
	view := carrier.sync()
	require.Equal(t, []any{protocol.Amount(2_00), Carrying{Waiting: 1}}, []any{view.Balance, view.Carrying})
	require.NotZero(t, old.deliveries.Load())

	carrier.config.Transport = carrier.nodes
	carrier.deliver()
	require.NotZero(t, carrier.handBack(id, ada).AsOf)
}

func TestAWalletCarriesTwoHundredParcelsAndRefusesOneMore(t *testing.T) {
	n := newTown(t)
	carrier, senders, ids := n.member(), []*phone{}, make([]ParcelID, MaxCarried)
	for range 20 {
		senders = append(senders, n.villager())
	}
	for i := range ids {
		ids[i] = carrier.takeParcel(senders[i%len(senders)].pack(fmt.Sprint(i)))
	}
	extra := senders[0].pack("extra")
	fixture.WantCode(t, errOf(carrier.TakeParcel(t.Context(), extra)), BagFull)
	carrier.deliver()
	require.Equal(t, Carrying{Done: MaxCarried}, carrier.view().Carrying)

	fixture.Must(carrier.RemoveParcel(t.Context(), ids[7]))
	last := carrier.takeParcel(extra)
	carrier.deliver()
	for i, id := range ids {
		if i != 7 {
			carrier.handBack(id, senders[i%len(senders)]) // only its sender can open one
		}
	}
	require.NotZero(t, carrier.handBack(last, senders[0]).AsOf)
}

func TestWhatIsNoParcelOrReplyIsRefusedByNameAndChangesNothing(t *testing.T) {
	n := newTown(t)
	ada, bea, carrier := n.villager(), n.villager(), n.member()
	parcel := ada.pack("Ada")
	id := carrier.takeParcel(parcel)
	carrier.deliver()
	reply, before := fixture.Must(carrier.Reply(t.Context(), id)), bea.view()
	foreign := protocol.Envelope{Sections: [4][]byte{{1}}}
	for code, wrong := range map[protocol.Code][]Handed{
		protocol.Malformed:   {{}, {Text: ada.ask("1").Text}, {Text: parcel.Text[:300]}, {Text: parcelPrefix + "%%"}, {File: parcel.File[1:]}},
		protocol.TooLarge:    {{File: make([]byte, protocol.MaxParcelBytes+1)}},
		protocol.WrongLedger: {{File: foreign.Encode(protocol.Hash{1, 2, 3})}},
	} {
		for _, h := range wrong {
			fixture.WantCode(t, errOf(carrier.TakeParcel(t.Context(), h)), code)
			fixture.WantCode(t, errOf(bea.OpenReply(t.Context(), h)), code)
		}
	}
	fixture.WantCode(t, errOf(carrier.TakeParcel(t.Context(), reply)), IsAReply)
	fixture.WantCode(t, errOf(ada.OpenReply(t.Context(), parcel)), IsAParcel)
	fixture.WantCode(t, errOf(bea.OpenReply(t.Context(), reply)), protocol.NotYours)
	require.Len(t, carrier.parcels(), 1)
	require.Equal(t, before, bea.view())
}

func TestAnAlteredOrLostParcelHoldsUpNoOtherAndCanBeTakenAgain(t *testing.T) {
	n := newTown(t)
	ada, bea, carrier := n.villager(), n.villager(), n.member()
	altered := fixture.Must(protocol.DecodeEnvelope(n.Founding.Ledger, ada.pack("Ada").File))
	altered.Label = "Eve"
	carrier.takeParcel(Handed{File: altered.Encode(n.Founding.Ledger)})
	beas := bea.pack("Bea")
	lost, good := carrier.takeParcel(beas), carrier.takeParcel(ada.pack("Ada"))
	delete(carrier.lists, carrier.parcels()[1].list())

	carrier.deliver()
	var fates []string
	for _, c := range carrier.parcels() {
		fates = append(fates, fmt.Sprint(c.State, " ", c.Why))
	}
	require.Equal(t, []string{"undeliverable bad_signature", "undeliverable parcel_lost", "replied "}, fates)
	require.NotZero(t, carrier.handBack(good, ada).AsOf)

	require.Equal(t, lost, carrier.takeParcel(beas))
	carrier.deliver()
	require.NotZero(t, carrier.handBack(lost, bea).AsOf)
}

// A failingList refuses its writes once so many have been made.
type failingList struct {
	device.Storage
	left *int
}

func (l failingList) Replace(record []byte) error {
	if *l.left--; *l.left < 0 {
		return errNoSignal
	}
	return l.Storage.Replace(record)
}

func TestACarrierThatStopsAtAnyWriteLosesNoParcelThatItHadTaken(t *testing.T) {
	n := newTown(t)
	senders := []*phone{n.villager(), n.villager()}
	for writes, finished := 0, false; !finished; writes++ {
		carrier, left, taken := n.member(), writes, map[ParcelID]*phone{}
		storage := carrier.config.Storage
		carrier.config.Storage = func(name string) device.Storage { return failingList{storage(name), &left} }
		for _, sender := range senders {
			if c, err := carrier.TakeParcel(t.Context(), sender.pack("")); err == nil {
				taken[ParcelID{c.ID}] = sender
			}
		}
		_, err := carrier.DeliverParcels(t.Context(), None{})
		finished = left >= 0
		require.True(t, err == nil || !finished)

		carrier = carrier.backup()
		taken[carrier.takeParcel(senders[1].pack("after"))] = senders[1]
		carrier.deliver()
		require.Len(t, carrier.parcels(), len(taken))
		for id, sender := range taken {
			carrier.handBack(id, sender)
		}
	}
}

func TestADamagedBagStopsNeitherPayingNorCarrying(t *testing.T) {
	n := newTown(t)
	ada, carrier := n.villager(), n.member()
	carrier.takeParcel(ada.pack("Ada"))
	index := carrier.lists[bagIndex]
	require.NoError(t, index.Replace([]byte("\x01[{")))

	fixture.WantCode(t, errOf(carrier.Parcels(t.Context(), None{})), protocol.CodeOf(device.ErrCorrupt))
	require.Equal(t, PhaseReady, carrier.view().Phase)
	carrier.pay(ada.ask("1"), 0)
	id := carrier.takeParcel(ada.pack("Ada"))
	carrier.deliver()
	require.NotZero(t, carrier.handBack(id, ada).AsOf)
}

func TestWhatIsTooLongForACodeIsHandedOverAsAFile(t *testing.T) {
	file := bytes.Repeat([]byte{7}, qr.Room)
	require.Equal(t, Handed{File: file}, handOver(file))
	fits := handOver(slices.Clone(file[:qr.Room-100]))
	fixture.Must(qr.NewFountain(fits.Text))
	require.NotEmpty(t, fits.Text)
}
