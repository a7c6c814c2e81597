package wire

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPlainWaitAndAPlainNoticeHaveTheBytesOfVersion2(t *testing.T) {
	plain := client.Wait{Until: client.UntilCalm, For: time.Second, Balance: 7, Query: []byte{0xaa}, Plain: true}
	counted := plain
	counted.Plain, counted.Came, counted.Awaited = false, 2, 3
	for want, wait := range map[string]client.Wait{"01000003e80000000000000007aa": plain, "81000003e800000000000000070000000200000003aa": counted} {
		require.Equal(t, want, hex.EncodeToString(EncodeWait(wait)))
		read, err := DecodeWait(EncodeWait(wait))
		require.Equal(t, []any{wait, nil}, []any{read, err})
	}
	_, err := DecodeWait(EncodeWait(counted)[:waitHeader+countsBytes-1])
	require.Error(t, err)

	notice := protocol.Notice{Time: 1, Began: 2, Stopped: 3, Busy: true, Full: true, Laden: true}
	require.Equal(t, append([]byte{1, 1, 2, 3, 1}, make([]byte, 96)...), protocol.Notices{notice.Plain()}.Encode())
}
