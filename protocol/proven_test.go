package protocol_test

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

var provenSpend = SpendID{7, 2}

// sampleProof is a proof whose answer some nodes of a roster's newest committee have signed.
func sampleProof(r *Roster, body []byte, nodes int) string {
	q, answer := r.ProofQuery(12, provenSpend), Answer{Body: body}
	for i := range nodes {
		answer.Votes = append(answer.Votes, Vote{Node: i, Signature: r.AnswerMessage(&q, body).Sign(fixture.NodeKey(r.Epoch(), i))})
	}
	return r.NewProof(&q, &answer)
}

// provenBody is a node's answer that the spend had some amount.
func provenBody(amount Amount) []byte {
	q, line := coop.ProofQuery(12, provenSpend), (&Entry{To: 300, Amount: amount, Ref: "eggs"}).Line(12, provenSpend)
	return q.Body(&View{Spends: []SpendView{{SpendID: provenSpend, Confirmed: true, Line: &line}}})
}

func FuzzNoProofShowsAPaymentThatOnlyFNodesSigned(f *testing.F) {
	later := fixture.Must(coop.Follow(*fixture.Must(DecodeConfirmation(goldenVectors(f)["handover"]))))
	rosters := []*Roster{coop.Roster, later}
	for _, r := range rosters {
		whole := sampleProof(r, provenBody(12_50), r.Committee().F()+1)
		fixture.Must(coop.CheckProof(whole))
		for _, proof := range []string{whole, sampleProof(r, provenBody(92_50), r.Committee().F())} {
			f.Add(fixture.Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(proof, ProofPrefix))))
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, checker := range rosters {
			for _, text := range []string{ProofPrefix + base64.RawURLEncoding.EncodeToString(b), string(b)} {
				if p, err := checker.CheckProof(text); err == nil {
					require.Equal(t, []any{AccountID(12), AccountID(300), Amount(12_50), "eggs", provenSpend}, []any{p.From, p.To, p.Amount, p.Ref, SpendID{p.Device, p.Seq}})
				}
			}
		}
	})
}

// FuzzSignedProof is for what the keys of a retired committee can put inside a proof, which the fuzzer above never opens.
func FuzzSignedProof(f *testing.F) {
	f.Add(provenBody(12_50))
	f.Fuzz(func(t *testing.T, body []byte) {
		if p, err := coop.CheckProof(sampleProof(coop.Roster, body, 3)); err == nil {
			require.Equal(t, []any{MovedBySpend, provenSpend}, []any{p.Kind, SpendID{p.Device, p.Seq}})
			require.NotContains(t, p.Ref, "\x1b")
		}
	})
}
