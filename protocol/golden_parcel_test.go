package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func sampleParcel(handIn []byte) *Parcel {
	log := sampleLog()
	sync := func(request uint64) []byte { return log.Sync(1, 4, Request{Number: request}) }
	q, _, _ := sampleUpdate()
	q.Height, q.Key, q.Node, q.Time = 0, PublicKey{}, PublicKey{}, 0
	return &Parcel{
		Cover:  Cover{Label: "Ada", Packed: fixture.Founded},
		Ticket: Ticket{Device: log.Device, Sync: CommandID(sync(3)), Request: 3, Questions: []Query{*q}, Room: 1500, Note: []byte("note")},
		Log:    [][]byte{sync(1)}, HandIns: [][]byte{handIn}, Second: sync(2), Third: sync(3), Pursued: [][]byte{handIn},
	}
}

func sampleReply(p *Parcel) *Reply {
	result := grantOf(sampleLog(), 4, 500)
	result.Command = p.Sync
	q, _, update := sampleUpdate(0, 3, 6)
	return &Reply{Ticket: p.Ticket, Sync: *confirm(result, firstOutcome, 7), Node: q.Node, Time: q.Time, Answers: []CarriedAnswer{{q.Height, update.Encode()}}}
}

// sealedParcelVectors come out differently each time.
func sealedParcelVectors() map[string][]byte {
	p := sampleParcel(sampleLog().HandIn(0, 4))
	parcel := fixture.Must(p.Seal(coop.Roster, sampleLog().Key))
	reply, _ := p.SealReply(coop.Ledger, sampleReply(p))
	return map[string][]byte{
		"parcel": parcel, "parcel_reply": reply,
		"parcel_delivery": fixture.Must(DecodeEnvelope(coop.Ledger, parcel)).Delivery(coop.Ledger, StepHandIn, nil),
	}
}

// A parcel may be on its way while the nodes are upgraded, and its reply while the device is.
func TestTheGoldenParcelAndItsReplyStillOpen(t *testing.T) {
	golden, key := goldenVectors(t), sampleLog().Key
	e := fixture.Must(DecodeEnvelope(coop.Ledger, golden["parcel"]))
	require.Equal(t, golden["parcel"], e.Encode(coop.Ledger))
	require.Equal(t, golden["parcel_delivery"], e.Delivery(coop.Ledger, StepHandIn, nil))
	require.Equal(t, StepHandIn, fixture.Must(DecodeDelivery(coop.Ledger, golden["parcel_delivery"])).Step)

	got := fixture.Must(coop.Verifier.OpenParcel(e))
	require.Equal(t, sampleLog().Head(4), fixture.Must(coop.Verifier.Verify(got.HandIns[0])).Head)
	want := sampleParcel(got.HandIns[0])
	again := fixture.Must(DecodeEnvelope(coop.Ledger, fixture.Must(want.Seal(coop.Roster, key))))
	require.Equal(t, want, got)
	require.Equal(t, e.Sections[1:], again.Sections[1:], "only the ticket's section is sealed at random")

	sealed := fixture.Must(DecodeEnvelope(coop.Ledger, golden["parcel_reply"]))
	reply := fixture.Must(sealed.OpenReply(coop.Ledger, key))
	require.Equal(t, sampleReply(want).Sync.Encode(), reply.Sync.Encode())
	found := fixture.Must(coop.VerifyReply(reply, PublicKeyOf(key), sealed.Epoch))
	require.Equal(t, golden["update"], reply.Answers[0].Answer)
	require.Len(t, found.Update.Fates, 5)
	resealed, _ := want.SealReply(coop.Ledger, reply)
	require.Len(t, resealed, len(golden["parcel_reply"]), "it is padded to the ticket's room")
}
