package wallet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const hindiNote = "ट्रैक्टर की मरम्मत और नए टायर"

// payDraft returns the receipt.
func (p *phone) payDraft(d Draft) string { return fixture.Must(p.Pay(p.t.Context(), d)).Receipt }

func (p *phone) notes() (notes []string) {
	for _, payment := range p.view().Payments {
		notes = append(notes, payment.Note)
	}
	return notes
}

func TestANotesFieldTakesJustWhatItSaysAndKeepsAllOfIt(t *testing.T) {
	for _, rules := range []int{1, 2} {
		for _, letter := range []string{"x", "ñ", "क", "米", "🥚"} {
			n, ctx := town{ledgertest.Found(ledgertest.Options{Rules: rules}), t}, t.Context()
			ada, stall := n.member(), n.member()
			ada.sync()
			for _, field := range []Noting{{}, {Sale: true}, {Printed: true}} {
				draft := func(note string) (Draft, error) {
					if !field.Sale && !field.Printed {
						return ada.Draft(ctx, Typed{Account: stall.Wallet.account().String(), Amount: "1", Note: note})
					}
					request, err := stall.Request(ctx, Asking{Amount: "1", Note: note, Standing: field.Printed})
					if err != nil {
						return Draft{}, err
					}
					return ada.scan(&request), nil
				}
				room := func(note string) int {
					field.Note = note
					return fixture.Must(stall.NoteRoom(ctx, field))
				}
				full := strings.Repeat(letter, 1+room(letter))
				require.Equal(t, []int{0, -2}, []int{room(full), room(full + letter + letter)})
				_, err := draft(full + letter)
				fixture.WantCode(t, err, protocol.TooLarge)

				d := fixture.Must(draft(full))
				got := stall.take(ada.payDraft(d), nil)
				require.False(t, d.NoteCut)
				require.Zero(t, got.Pending)
				ada.sync()
				stall.sync()
				for _, p := range []*phone{ada, stall} {
					require.Equal(t, full, fixture.Must(p.Payment(ctx, Lookup{got.ID})).Note)
				}
			}
		}
	}
}

func TestAPrintedCodeKeepsItsPriceThoughAnOldPayerDropsItsJoiners(t *testing.T) {
	n := newTown(t)
	stall, ada := n.member(), n.member()
	code := fixture.Must(stall.Request(t.Context(), Asking{Amount: "2", Note: "تخم\u200cمرغ", Standing: true}))
	code.Text = strings.Replace(code.Text, "%E2%80%8C", "", 1)
	require.True(t, stall.take(ada.pay(&code, 1_00), nil).Unasked)
}

func TestAPrintedCodeWithALongNoteKeepsItsPrice(t *testing.T) {
	n := newTown(t)
	stall, ada := n.member(), n.member()
	code := fixture.Must(stall.Request(t.Context(), Asking{Amount: "2", Note: hindiNote, Standing: true}))
	require.True(t, stall.take(ada.pay(&code, 1_00), nil).Unasked)
	require.Equal(t, []string{hindiNote}, stall.notes())

	// Release 1.0.0 printed no such option, and its till would keep a long note's receipt as pending.
	code.Text = strings.Replace(code.Text, "&rules=2", "", 1)
	draft := ada.scan(&code)
	require.True(t, draft.NoteCut)
	require.True(t, stall.take(ada.pay(&code, 1_00), nil).Unasked)
	require.ElementsMatch(t, []string{hindiNote, strings.TrimSpace(draft.Note)}, stall.notes())
}
