package protocol

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"reflect"
	"testing"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A post is as much of a committee as it takes to seal and open parcels.
type post struct {
	roster   *Roster
	verifier Verifier
}

func newPost() post {
	secret, ledger := SealSecret{1}, Hash{2}
	roster := &Roster{Ledger: ledger}
	roster.first.SealKey = secret.Public()
	return post{
		roster,
		Verifier{Ledger: ledger, sealKeys: []PublicKey{secret.Public()}, seals: []*ecdh.PrivateKey{secret.box().private()}},
	}
}

func senderKey(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)) }

func (o post) sealed(t testing.TB) (*Parcel, *Envelope) {
	p := &Parcel{
		Cover:  Cover{Label: "Ada", Packed: 5},
		Ticket: Ticket{Device: 7, Request: 3, Room: 1000, Note: []byte("note"), Questions: []Query{{Kind: QueryUpdate, Account: 12, Spends: []SpendID{{4, 17}}}}},
		Log:    [][]byte{[]byte("segment"), []byte("entries, first")}, Second: []byte("entries, second"), Third: []byte("entries, third"),
		HandIns: [][]byte{[]byte("hand-in")}, Pursued: [][]byte{[]byte("pursued")},
	}
	raw, err := p.Seal(o.roster, senderKey(1))
	if err != nil {
		t.Fatal(err)
	}
	e, err := DecodeEnvelope(o.roster.Ledger, raw)
	if err != nil {
		t.Fatal(err)
	}
	return p, e
}

func TestANodeIsShownEachRequestOfAParcelOnlyWhenItIsDue(t *testing.T) {
	o := newPost()
	sent, e := o.sealed(t)
	for step, want := range map[Step][]int{StepLog: {2, 0, 0, 0}, StepHandIn: {2, 1, 15, 0}, StepReply: {2, 0, 0, 14}, StepCheck: {0, 0, 0, 0}} {
		raw := e.Delivery(o.roster.Ledger, step, nil)
		d, err := DecodeDelivery(o.roster.Ledger, raw)
		if err != nil || !IsDelivery(raw) {
			t.Fatal(step, err)
		}
		p, err := o.verifier.OpenParcel(&d.Envelope)
		if err != nil || p.ID != sent.ID || !reflect.DeepEqual([]int{len(p.Log), len(p.HandIns), len(p.Second), len(p.Third)}, want) {
			t.Fatalf("step %d: %+v, %v", step, p, err)
		}
	}
	if IsDelivery(SignQuery(o.roster.Ledger, senderKey(1), Query{Kind: QueryUpdate})) {
		t.Error("a query passes for a delivery")
	}
}

// Anybody can seal to the committee, and a device's key and syncs are no secret from its payees.
func TestNobodyCanHaveAnotherDevicesAnswersSealedToItself(t *testing.T) {
	o := newPost()
	for name, change := range map[string]func(*Parcel){
		"nothing":          func(*Parcel) {},
		"the secret":       func(p *Parcel) { p.secret[0]++ },
		"the question":     func(p *Parcel) { p.Questions[0].Limit++ },
		"it, with its id":  func(p *Parcel) { p.Questions[0].Limit++; p.ID = p.id(o.roster.Ledger) },
		"all, but the key": func(p *Parcel) { p.secret[0]++; p.signature = sign(senderKey(2), p.message(o.roster.Ledger)) },
	} {
		p, _ := o.sealed(t)
		change(p)
		e := &Envelope{Cover: p.Cover}
		e.Sections[ticketSection], _ = seal(o.roster.Committee().SealKey, parcelInfo, encode(func(c *codec.Codec) { p.walkSection(c, ticketSection) }))
		if _, err := o.verifier.OpenParcel(e); (err == nil) != (name == "nothing") {
			t.Errorf("changing %s gives %v", name, err)
		}
	}
}

func FuzzEnvelope(f *testing.F) {
	o := newPost()
	_, e := o.sealed(f)
	f.Add(e.Encode(o.roster.Ledger))
	f.Add(e.Delivery(o.roster.Ledger, StepReply, nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if d, err := DecodeDelivery(o.roster.Ledger, b); err == nil {
			_, _ = o.verifier.OpenParcel(&d.Envelope)
		}
		sum := HashOf(b)
		for _, raw := range [][]byte{b, append(bytes.Clone(b), sum[:checksumBytes]...)} {
			if e, err := DecodeEnvelope(o.roster.Ledger, raw); err == nil {
				if _, _ = e.OpenReply(o.roster.Ledger, senderKey(1)); !bytes.Equal(e.Encode(o.roster.Ledger), raw) {
					t.Fatalf("%x has another encoding", raw)
				}
			}
		}
	})
}

// FuzzParcelContents is for what a stranger can seal into a parcel, and a lying node into a reply.
func FuzzParcelContents(f *testing.F) {
	o := newPost()
	sent, _ := o.sealed(f)
	for section := range replySection {
		f.Add(encode(func(c *codec.Codec) { sent.walkSection(c, section) }))
	}
	f.Add(encode((&Reply{Ticket: sent.Ticket, Answers: make([]CarriedAnswer, 1)}).walk))
	f.Fuzz(func(t *testing.T, b []byte) {
		for section := range replySection {
			p := Parcel{Log: sent.Log}
			if decode(b, func(c *codec.Codec) { p.walkSection(c, section) }) == nil {
				p.id(o.roster.Ledger)
			}
		}
		if r, err := decodeAs(b, (*Reply).walk); err == nil {
			if _, err := o.roster.VerifyReply(r, sent.Key, 0); err == nil {
				t.Fatalf("%x verifies, though no node signed it", b)
			}
		}
	})
}
