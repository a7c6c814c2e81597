package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestAnOldNumberIsKnownHoweverItIsSpelt(t *testing.T) {
	open := register{}
	open.add(7, "Bo", "1300")
	open.add(9, "Di", "2019/71")
	open.add(8, "Cy", "A17")
	for number, isSame := range map[string]bool{"01300": true, "1,300": true, "1.300": true, "1 300": true, "'1300": true, "’01300": true, `="1300"`: true, "#1300": true, "1300.0": true, "'130": false, "13.00": false, "130": false,
		"No. 1300": true, "no 1300": true, "No1300": true, "Nr.1300": true, "Nº 1.300": true, "№1300": true, "Member #1300": true, "Member No. 01300": true, "1300.": true, "(1300)": true,
		"2019-71": true, "2019 / 071": true, "201-971": false, "ID-1300": true, "ID1300": true, "A-17": true, "a 017": true, "No. A17": true, "N1300": false, "NO1300": false, "B17": false, "17A": false, "A1-7": false, "13-00": false} {
		row, _ := open.find(&protocol.Opening{Name: "Bo Farm", MemberNo: number})
		require.Equal(t, isSame, row.Certain, number)
	}
}

func TestTwoSeriesOfOldNumbersMayLookLikeLabels(t *testing.T) {
	for other, isSame := range map[string]bool{"NR 17": false, "NR-17": false, "NO 18": false, "17": true, "No. 17": true, "Nr 17": true, "NO 017": true, "NO17": true, "NO-17": true} {
		for _, pair := range [][2]string{{"NO 17", other}, {other, "NO 17"}} {
			open := register{}
			open.add(7, "Bo", pair[0])
			row, _ := open.find(&protocol.Opening{Name: "Cy", MemberNo: pair[1]})
			require.Equal(t, isSame, row.Certain, pair)
			_, err := ParseMembers([]byte("member_no;name;limit\n"+pair[0]+";Bo;5\n"+pair[1]+";Cy;5"), Figures{Members: "2"})
			require.Equal(t, isSame, err != nil, pair)
		}
	}
}
