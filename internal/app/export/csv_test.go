package export

import (
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

func TestAmountsAreSignedAndAReferenceIsNeverAFormula(t *testing.T) {
	lines := func(yield func(protocol.Line, error) bool) {
		yield(protocol.Line{Kind: protocol.MovedBySpend, From: 2, To: 1, Amount: 1250, Device: 7, Seq: 1, Ref: "=1+1", Height: 4}, nil)
		yield(protocol.Line{Kind: protocol.MovedBySpend, From: 1, To: 2, Amount: 50, Device: 3, Seq: 9, Refund: protocol.SpendID{Device: 7, Seq: 1}, Height: 5, Confirmed: 24 * 3600e3}, nil)
	}
	defer func(zone *time.Location) { time.Local = zone }(time.Local)
	time.Local = time.UTC
	var got strings.Builder
	if err := WriteCSV(&got, 1, lines); err != nil {
		t.Fatal(err)
	}
	want := "\ufeff" + `time,kind,from,to,amount,reference,device,seq,refund_of,height,confirmed
1970-01-01T00:00:00Z,spend,10000216,10000119,12.50,'=1+1,7,1,,4,1970-01-01T00:00:00Z
1970-01-01T00:00:00Z,spend,10000119,10000216,-0.50,,3,9,#7:1,5,1970-01-02T00:00:00Z
`
	if got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}
