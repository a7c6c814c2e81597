package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANumberHasOneEncoding(t *testing.T) {
	edges := []byte{0, 1, 0x7f, 0x80, 0x81, 0xff}
	for i := range 6 * 6 * 6 * 6 {
		whole := []byte{edges[i%6], edges[i/6%6], edges[i/36%6], edges[i/216]}
		for size := range len(whole) + 1 {
			b := whole[:size]
			want, length := binary.Uvarint(b)
			if !slices.Equal(binary.AppendUvarint(nil, want), b[:length]) {
				want, length = 0, 0
			}
			if got, n := Uvarint(b); got != want || n != length {
				t.Fatalf("%x is read as %d, in %d bytes", b, got, n)
			}
		}
	}
}

type sample struct {
	Header  struct{ A, B uint16 }
	Balance int64
	Meter   uint64
	Name    string
	On, Off bool
}

func (s *sample) walk(c *Codec) {
	c.Struct(&s.Header)
	Signed(c, &s.Balance)
	Signed(c, &s.Meter)
	c.Flags(&s.Off, &s.On)
	Blob(c, &s.Name)
}

func TestAValueIsReadBackWholeOrNotAtAll(t *testing.T) {
	written := sample{struct{ A, B uint16 }{1, 2}, -3, math.MaxUint64, "Ada", true, false}
	b := Append(nil, written.walk)
	require.Equal(t, []byte("\x00\x01\x00\x02\x05\x01\x04\x06Ada"), b)
	var read sample
	require.NoError(t, Decode(b, read.walk))
	require.Equal(t, written, read)
	for size := range len(b) {
		require.ErrorContains(t, Decode(b[:size], read.walk), "cut short")
	}
	require.ErrorContains(t, Decode(append(b, 0), read.walk), "after the end")
	require.Error(t, Decode([]byte{1}, func(c *Codec) { Blob(c, &read.Name) }), "a length of -1")
}

func TestPackedPartsComeBackWithinTheirBound(t *testing.T) {
	parts := [][]byte{{1, 2}, {}, {3}}
	unpacked, err := Unpack(Pack(parts), 3)
	require.NoError(t, err)
	require.Equal(t, parts, unpacked)
	_, err = Unpack(Pack(parts), 2)
	require.ErrorContains(t, err, "too many")
	_, err = Unpack(Pack(parts)[:5], 3)
	require.ErrorContains(t, err, "cut short")
}
