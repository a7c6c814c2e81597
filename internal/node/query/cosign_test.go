package query

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/pipeline"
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

// Two liars and a node that is catching up refuse at once. Three honest peers, a tenth of a second away, sign.
// The refusers are the quickest, so they are asked first, and their three refusals end the read.
func TestThreeRefusalsDoNotEndAReadThatThreePeersWouldSign(t *testing.T) {
	committee, message := fixture.Committee(0, 7), protocol.AnswerMessage("an answer")
	meshes, addresses := make([]*peer.Mesh, len(committee.Nodes)), map[peer.ID]string{}
	for i := range meshes {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"}))
		t.Cleanup(mesh.Close)
		meshes[i], addresses[mesh.Self()] = mesh, mesh.Address()
		mesh.Handle(TopicCosign, func(from peer.ID, request []byte) {
			reply := slices.Clone(request[:8])
			if len(request) == len(reply) { // it is withdrawn
				return
			} else if i <= 3 {
				mesh.Send(from, TopicCosigned, reply)
				return
			}
			signature := message.Sign(fixture.NodeKey(0, i))
			time.AfterFunc(100*time.Millisecond, func() { mesh.Send(from, TopicCosigned, append(reply, signature[:]...)) })
		})
	}
	s := &Service{Home: &home.Home{Key: fixture.NodeKey(0, 0)}, Mesh: meshes[0], Cosigners: NewCosigners()}
	s.Mesh.Handle(TopicCosigned, s.Cosigners.hear)
	for _, mesh := range meshes {
		mesh.SetPeers(addresses)
	}
	failed := 0
	for range 40 {
		if _, err := s.gatherVotes(t.Context(), committee, ledger.Holder{}, new(protocol.Query), finding{message: message}); err != nil {
			failed++
		}
	}
	require.Zero(t, failed, "so many of 40 reads failed")
}

func TestAPeerIsNotShownTheCallersSignature(t *testing.T) {
	q := fixture.Must(protocol.VerifyQuery(protocol.Hash{}, protocol.SignQuery(protocol.Hash{}, fixture.Key("member"), protocol.Query{Kind: protocol.QueryAccount})))
	require.False(t, bytes.Contains(cosignRequest(protocol.Hash{}, 0, 0, *q), q.Signature[:]))
}

// The signer is held up, so each request that it has taken stays under way.
func TestAPeersLongRequestsBeyondTheBoundAreRefusedAndItsShortOnesAreNot(t *testing.T) {
	asker := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("asker"), Listen: "127.0.0.1:0"}))
	defer asker.Close()
	signer := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("signer"), Listen: "127.0.0.1:0"}))
	defer signer.Close()
	addresses := map[peer.ID]string{asker.Self(): asker.Address(), signer.Self(): signer.Address()}
	asker.SetPeers(addresses)
	signer.SetPeers(addresses)
	s := &Service{Mesh: signer, Cosigners: NewCosigners(), Serving: func() (*pipeline.Session, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}}
	s.ServeCosigning(t.Context())
	refused := make(chan uint64, 2*maxLongCosigning)
	asker.Handle(TopicCosigned, func(_ peer.ID, reply []byte) { refused <- binary.BigEndian.Uint64(reply) })
	for number, size := range append(slices.Repeat([]int{longCosign}, maxLongCosigning), 100, longCosign) {
		asker.Send(signer.Self(), TopicCosign, append(binary.BigEndian.AppendUint64(nil, uint64(number)), make([]byte, size)...))
	}
	select {
	case number := <-refused:
		require.EqualValues(t, maxLongCosigning+1, number)
	case <-time.After(time.Minute):
		t.Fatal("none was refused")
	}
}

// A node of release 3 reads one request in a message.
func TestShortRequestsShareAMessageOnlyIfEveryPeerCanReadThat(t *testing.T) {
	for _, packable := range []bool{false, true} {
		asker := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("asker"), Listen: "127.0.0.1:0"}))
		defer asker.Close()
		signer := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("signer"), Listen: "127.0.0.1:0"}))
		defer signer.Close()
		addresses := map[peer.ID]string{asker.Self(): asker.Address(), signer.Self(): signer.Address()}
		asker.SetPeers(addresses)
		signer.SetPeers(addresses)
		messages, requests := make(chan []byte, 3), make(chan string, 3)
		signer.Handle(TopicCosign, func(from peer.ID, message []byte) {
			messages <- message
			eachRequest(func(_ peer.ID, request []byte) { requests <- string(request) })(from, message)
		})
		ended, end := context.WithCancel(t.Context())
		end()
		sendShort(asker, signer.Self(), []*gathering{
			{ctx: t.Context(), request: []byte("the first request"), packable: packable},
			{ctx: ended, request: []byte("one whose caller has gone"), packable: packable},
			{ctx: t.Context(), request: []byte("the last request"), packable: packable},
		})
		require.Equal(t, []string{"the first request", "the last request"}, []string{<-requests, <-requests})
		require.Equal(t, packable, len(messages) == 1)
	}
}
