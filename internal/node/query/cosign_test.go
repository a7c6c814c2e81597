package query

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPeerThatRefusesIsAskedAfterThoseWhoSignAndBeforeThoseWhoAreSilent(t *testing.T) {
	signs, refuses, silent := peer.ID{1}, peer.ID{2}, peer.ID{3}
	c := &gathering{cosigners: NewCosigners(), asked: map[peer.ID]time.Time{}}
	c.cosigners.took(silent, failedCosign)
	for range 100 {
		c.asked[refuses] = time.Now()
		require.False(t, c.judge(cosignature{from: refuses}, protocol.AnswerMessage{}))
	}
	_, expected, _ := c.cosigners.open([]peer.ID{signs, refuses, silent})
	require.Less(t, expected[signs], expected[refuses])
	require.Less(t, expected[refuses], expected[silent]/4)
}

func TestAPeersRequestsAreBoundedAndEndWhenItWithdrawsThem(t *testing.T) {
	c, from, ended := NewCosigners(), peer.ID{1}, 0
	for number := range uint64(maxCosigning) {
		require.True(t, c.serve(from, number, func() { ended++ }))
	}
	require.False(t, c.serve(from, maxCosigning, func() {}))
	require.True(t, c.serve(peer.ID{2}, 0, func() {}))
	c.drop(from, 7)
	require.Equal(t, 1, ended)
	require.True(t, c.serve(from, maxCosigning, func() {}))
}

func TestARequestIsWithdrawnFromPeersThatHaveNotSigned(t *testing.T) {
	listen := func(name string) *peer.Mesh {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key(name), Listen: "127.0.0.1:0"}))
		t.Cleanup(mesh.Close)
		return mesh
	}
	asker, signer, heard := listen("asker"), listen("signer"), make(chan int, 2)
	addresses := map[peer.ID]string{asker.Self(): asker.Address(), signer.Self(): signer.Address()}
	asker.SetPeers(addresses)
	signer.SetPeers(addresses)
	signer.Handle(TopicCosign, func(_ peer.ID, message []byte) { heard <- len(message) })
	c := &gathering{ctx: t.Context(), mesh: asker, cosigners: NewCosigners(), request: make([]byte, 100), asked: map[peer.ID]time.Time{}}
	c.unasked = []peer.ID{signer.Self()}
	c.ask(1)
	require.Equal(t, 100, <-heard)
	c.end()
	require.Equal(t, 8, <-heard)
}

func TestTheLongestQueriesAreNotTooLongToCosign(t *testing.T) {
	for kind, spends := range map[protocol.QueryKind]int{protocol.QueryReport: protocol.MaxPage, protocol.QueryUpdate: protocol.MaxUpdateSpends} {
		q := protocol.Query{Kind: kind, ShortHashes: make([]protocol.ShortHash, protocol.MaxPage)}
		q.Names = slices.Repeat([]string{strings.Repeat("n", protocol.MaxNameBytes)}, protocol.MaxPage)
		q.Accounts = slices.Repeat([]protocol.AccountID{math.MaxUint32}, protocol.MaxPage)
		for i := range spends {
			q.Spends = append(q.Spends, protocol.SpendID{Device: protocol.DeviceID(i%2) << 31, Seq: math.MaxUint64})
		}
		require.Less(t, len(cosignRequest(protocol.Hash{}, 0, 0, q)), maxCosignBytes-1<<10, kind)
	}
}
