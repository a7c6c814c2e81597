package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// The world's replica has only the archive and never restarts. Commands come several to a block, and some again.
func TestRandomPledgesMemosAndRenamesAgreeWithTheArchiveAndWithThePast(t *testing.T) {
	for seed := range uint64(12) {
		w, r := newWorld(t), rand.New(rand.NewPCG(seed, 4))
		homes := []*household{w.open(100_00, 3), w.open(100_00, 2), w.open(100_00, 3)}
		answersAt := func(height uint64) (all string) {
			for _, h := range homes {
				var view p.View
				require.NoError(t, w.Update(&p.Query{Kind: p.QueryUpdate, Account: h.id, Height: height, CorrectedAfter: 1}, &view))
				all += fmt.Sprint(w.memosAt(height, h.id), view.Corrected, view.Account.Devices)
			}
			return all
		}
		var sent [][]byte
		answers := map[uint64]string{}
		for range 120 {
			var block [][]byte
			for range 1 + r.IntN(4) {
				h, ref := homes[r.IntN(3)], fmt.Sprint("bill ", r.IntN(3))
				d, of := h.phones[r.IntN(len(h.phones))], h.phones[r.IntN(len(h.phones))]
				switch n := r.IntN(60); {
				case n < 20:
					c := d.pledge(homes[0], ref)
					c.Withdraw, c.Height = n < 4, c.Height-r.Uint64N(3)
					block = append(block, c.Sign(coop.Ledger, d.Key))
				case n < 32:
					number := w.view(h.id).Devices[of.Device-h.phones[0].Device].Memo.Number + r.Uint64N(2)
					block = append(block, p.Memo{Device: d.Device, Of: of.Device, Number: number, Body: []byte(strings.Repeat("x", r.IntN(3)*p.MaxMemoBytes/2))}.Sign(coop.Ledger, d.Key))
				case n < 45:
					if d.sync(10_00); d.remaining() >= 1_00 {
						d.payRequest(homes[0], ref)
					}
				case n < 49:
					w.order(p.Action{Kind: p.RenameAccount, Account: h.id, Name: ref})
				case n == 49 && d != h.phones[0]:
					w.order(p.Action{Kind: p.ReportLost, Account: h.id, Device: d.Device})
				case len(sent) > 0:
					block = append(block, sent[len(sent)-1-r.IntN(min(len(sent), 12))])
				}
			}
			held := w.Snapshot()
			before := writtenBy(held)
			require.Equal(t, before, writtenBy(w.replica), "seed %d", seed)
			w.now = w.now.Add([]p.Period{0, 1000, 1000, 1000, p.PledgeFresh}[r.IntN(5)])
			w.apply(block...)
			require.Equal(t, before, writtenBy(held), "seed %d: a snapshot has changed", seed)

			sent, answers[w.Height()] = append(sent, block...), answersAt(w.Height())
			if r.IntN(10) == 0 {
				for height, then := range answers {
					require.Equal(t, then, answersAt(height), "seed %d", seed)
				}
				w.restart()
				answers = map[uint64]string{w.Height(): answers[w.Height()]}
			}
		}
	}
}

func writtenBy(state io.WriterTo) []byte {
	var checkpoint bytes.Buffer
	fixture.Must(state.WriteTo(&checkpoint))
	return checkpoint.Bytes()
}
