package wallet

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/statement"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAStatementComesInPartsThatMakeTheCommandLinesFile(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, ada := n.member(), n.member()
	for range 6 {
		ada.carry("100")
		for range 500 {
			fixture.Must(ada.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1, Ref: "ñandú 東京"}))
		}
		ada.sync()
	}
	for _, format := range []statement.Format{statement.CSV, statement.OFX} {
		require.True(t, fixture.Must(stall.Statement(ctx, StatementWish{Format: format, Run: "abandoned"})).More)
		var got, want strings.Builder
		for more := true; more; {
			part := fixture.Must(stall.Statement(ctx, StatementWish{Format: format, Run: string(format)}))
			require.True(t, utf8.ValidString(part.Text) && len(part.Text) < statementPartBytes+1000)
			got.WriteString(part.Text)
			more = part.More
		}
		c := client.New(n.Founding, clienttest.Nodes{Committee: n.Committee}, client.Options{})
		source := statement.Source{Client: c, Reader: c.ReaderOf(stall.device), Device: stall.device}
		require.NoError(t, source.Write(ctx, &want, format, &client.Extract{Account: stall.Wallet.account()}))
		require.Equal(t, want.String(), got.String())
		require.Contains(t, got.String(), "30.00")
	}
	fixture.WantCode(t, errOf(stall.Statement(ctx, StatementWish{Format: statement.CSV, From: "soon", Run: "bad"})), statement.BadPeriod)
	stall.use(noSignal)
	fixture.WantCode(t, errOf(stall.Statement(ctx, StatementWish{Format: statement.CSV, Run: "offline"})), protocol.Unavailable)
}

func TestAProofDoesNotGiveARequestsReferenceAsItsPurpose(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, ada := n.member(), n.member()
	sale := stall.take(ada.pay(stall.ask("4"), 0), nil)
	ada.sync()
	proof := fixture.Must(stall.Prove(ctx, Lookup{sale.ID}))
	require.Empty(t, fixture.Must(ada.CheckProof(ctx, proof)).Ref)
}

func TestAProofThatNoCodeCanHoldIsStillChecked(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, ada, stranger := n.member(), n.member(), n.member()
	sale := stall.take(ada.pay(stall.ask("4"), 0), nil)
	ada.sync()
	stranger.use(noSignal)
	for _, fits := range []bool{true, false} {
		proof := fixture.Must(stall.Prove(ctx, Lookup{sale.ID}))
		require.Equal(t, fits, proof.Fits, "with %d bytes", len(proof.Text))
		require.EqualValues(t, 4_00, fixture.Must(stranger.CheckProof(ctx, proof)).Amount)
		for range 60 {
			n.HandOver()
		}
	}
}
