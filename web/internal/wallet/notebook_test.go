package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestARequestThatCopiesAReferenceChangesNoOtherPaymentsNote(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	pat, baker, cheat := n.member(), n.member(), n.member()
	bread := fixture.Must(baker.Request(ctx, Asking{Amount: "1", Note: "bread"}))
	eggs := fixture.Must(pat.Request(ctx, Asking{Amount: "2", Note: "eggs"}))
	pat.pay(&bread, 0)
	pat.take(baker.pay(&eggs, 0), &eggs)
	for amount, copied := range map[protocol.Amount]Request{3_00: bread, 4_00: eggs} {
		draft := pat.scan(cheat.ask(amount.String()))
		draft.Reference, draft.Note = copied.Reference, "rent"
		fixture.Must(pat.Pay(ctx, draft))
	}
	for _, view := range []View{pat.view(), pat.sync()} {
		notes := map[protocol.Amount]string{}
		for _, p := range view.Payments {
			notes[p.Amount] = p.Note
		}
		require.Equal(t, map[protocol.Amount]string{1_00: "bread", 2_00: "eggs", 3_00: "rent", 4_00: "rent"}, notes)
	}
}
