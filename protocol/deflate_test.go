package protocol_test

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func deflated(body []byte) []byte {
	packed := bytes.NewBuffer([]byte{DeflatedMark})
	w := fixture.Must(flate.NewWriter(packed, flate.BestSpeed))
	fixture.Must(w.Write(body))
	_ = w.Close()
	return packed.Bytes()
}

func TestABodyInflatesOnlyIfItIsWholeAndNoLongerThanAnyAnswer(t *testing.T) {
	inflate := func(body []byte) ([]byte, error) { return Inflate((&Answer{Body: body}).Encode()) }
	longest := bytes.Repeat([]byte("x"), MaxAnswerBytes)
	packed := deflated(longest)
	require.True(t, bytes.Equal((&Answer{Body: longest}).Encode(), fixture.Must(inflate(packed))))
	for _, bad := range [][]byte{deflated(append(longest, 'x')), packed[:len(packed)-1], {DeflatedMark}, {DeflatedMark, 0xff}} {
		_, err := inflate(bad)
		fixture.WantCode(t, err, Malformed)
	}
}

// The ledger reads the answers in witnesses, and nodes of every release must read them alike.
func TestDecodingAnAnswerInflatesNothing(t *testing.T) {
	packed := deflated(new(Update).Encode())
	require.Equal(t, packed, fixture.Must(DecodeAnswer((&Answer{Body: packed}).Encode())).Body)
}
