package wire

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/transport"
)

func TestAWaitForNewsAndItsAdviceHaveTheBytesOfVersion2(t *testing.T) {
	wait := transport.Wait{For: time.Second, Query: []byte{0xaa}}
	require.Equal(t, "02000003e80000000000000000aa", hex.EncodeToString(EncodeWait(wait)))
	read, err := DecodeWait(EncodeWait(wait))
	require.Equal(t, []any{wait, nil}, []any{read, err})
	_, err = DecodeWait(EncodeWait(wait)[:waitHeader])
	require.Error(t, err)

	require.Equal(t, "020000000000000000", hex.EncodeToString(EncodeAdvice(transport.Advice{Word: transport.ReadNow})))
}
