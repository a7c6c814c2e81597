package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestAPackedPageSaysJustWhatItsJSONSays(t *testing.T) {
	lines := []Line{
		{Kind: MovedBySpend, From: 2, To: 1, Amount: MaxAmount, Device: 9, Seq: 4, Time: 1_800_000_000, Ref: "till-7-eKq3x9TbwB7K/2.50", GrantedAt: 1_799_000_000_000, Height: 5, Confirmed: 1_800_000_000_001},
		{Kind: MovedBySpend, From: 1, To: 2, Amount: 1, Device: 3, Seq: 1, Refund: SpendID{Device: 9, Seq: 4}, Extension: LongNote("сдача за хлеб и молоко"), Height: 5, Confirmed: 1_800_000_000_001},
		{Kind: MovedByBounce, From: 77, To: 1, Amount: 1, Device: 3, Seq: 2, Time: 7, Height: 6, Confirmed: 1_800_000_000_002},
	}
	for _, p := range []Posting{
		{Kind: MovedByMakingGood, Ref: ClaimRef(SpendID{Device: 9, Seq: 5}, ShortHash{1}.For(ForStaff), NewestRules)},
		{Kind: MovedByPayOut, Ref: strings.Repeat("x", MaxRefBytes)},
		{Kind: "a_later_kind"},
	} {
		p.To, p.Amount, p.Height, p.Time = 1, 5_00, 7, 1_800_000_000_003
		for line := range p.Lines() {
			lines = append(lines, line)
		}
	}
	view := &View{Statement: &Statement{Entries: lines, Next: []byte{2, 7}}, Names: Names{2: "Ñandú", 0: "Reserve"}}
	plain, packed := (&Query{Kind: QueryStatement}).Body(view), (&Query{Kind: QueryStatement, Only: Packed}).Body(view)
	require.Less(t, 3*len(packed), len(plain))
	for _, body := range [][]byte{plain, packed} {
		require.Equal(t, view, fixture.Must((&Answer{Body: body}).View()))
	}
	for cut := range packed {
		_, err := (&Answer{Body: packed[:cut]}).View()
		require.Error(t, err, "cut at byte %d", cut)
	}
}
