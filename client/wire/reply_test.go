package wire

import (
	"bytes"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALiarsLongReplyIsReadOnlyWhereAnHonestOneCanBeLong(t *testing.T) {
	for _, kind := range []byte{frameHealth, frameRefusal, frameCrowded, frameNotices, 200} {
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
