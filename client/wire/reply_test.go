package wire

import (
	"bytes"
	"encoding/hex"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/transport"
)

func TestALiarsLongReplyIsReadOnlyWhereAnHonestOneCanBeLong(t *testing.T) {
	for _, kind := range []byte{frameHealth, frameRefusal, frameCrowded, frameRoom, 200} {
		reply := appendFrame(appendFrame(nil, kind, make([]byte, MaxReplyBytes-100)), frameResult, nil)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ReadReply(bytes.NewReader(reply))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20), "kind %d", kind)
		require.Equal(t, kind == 200, err == nil, "only a newer node's frame is passed over")
	}
}

func TestALongResultTakesLittleMoreMemoryThanItsSize(t *testing.T) {
	result := bytes.Repeat([]byte("[{},"), (MaxReplyBytes-100)/4)
	reply := Reply{Result: result}.Encode()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got, err := ReadReply(bytes.NewReader(reply))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.True(t, bytes.Equal(result, got.Result))
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(MaxReplyBytes*3/2))
	for _, cut := range []int{frameHeader, 100, frameHeader + 1<<20, len(reply) - 1} {
		_, err := ReadReply(bytes.NewReader(reply[:cut]))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestARoomTravelsInAFrameOfItsOwnThatMayGrow(t *testing.T) {
	sent := Reply{Room: &transport.Room{PassedOver: 2, Take: 300, ComeBack: 7 * time.Second}, Result: []byte{0xaa}}
	require.Equal(t, "0900000008"+"0002"+"012c"+"00001b58"+"0400000001aa", hex.EncodeToString(sent.Encode()))
	room := sent.Encode()[frameHeader:][:roomBytes]
	read := func(kind byte, content []byte) (Reply, error) {
		return ReadReply(bytes.NewReader(appendFrame(appendFrame(nil, kind, content), frameResult, sent.Result)))
	}
	for _, content := range [][]byte{room, append(room, 1)} {
		got, err := read(frameRoom, content)
		require.Equal(t, []any{sent, nil}, []any{got, err})
	}
	_, err := read(frameRoom, room[:roomBytes-1])
	require.Error(t, err)

	const earlierNotices = 7
	got, err := read(earlierNotices, room)
	require.Equal(t, []any{Reply{Result: sent.Result}, nil}, []any{got, err}, "a node of an earlier release sets no limit")
}
