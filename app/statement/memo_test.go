package statement

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestALongBillOrNoteLeavesAMemoItsNumbers(t *testing.T) {
	for length := range 201 {
		r := &row{other: 1}
		r.Kind, r.Device, r.Seq, r.Bill, r.Note = protocol.MovedBySpend, 4, 17, strings.Repeat("i", length), strings.Repeat("東", 64)
		memo := r.memo()
		require.True(t, strings.HasPrefix(memo, r.Bill) && strings.HasSuffix(memo, "東, payment 4:17, account 10000119") && utf8.ValidString(memo), memo)
		require.LessOrEqual(t, len(memo), ofxMemoBytes)
	}
}
