package catchup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var coop = fixture.New("Test Exchange", 7)

// history returns a peer's reply for the first three blocks, signed by some nodes.
func history(votes int) [][]byte {
	parts, previous := [][]byte{nil}, coop.Ledger
	for height := range uint64(3) {
		block := protocol.Block{Height: height + 1, Commands: [][]byte{{byte(height)}}}
		outcome := block.Outcome(coop.Ledger, previous)
		certificate := coop.Certify(outcome, votes)
		parts[0], previous = certificate.Encode(), outcome.Hash(coop.Ledger)
		parts = append(parts, block.Encode())
	}
	return parts
}

func TestOnlyAnUnbrokenChainToACertificateIsASpan(t *testing.T) {
	if span, _, err := checkSpan(coop.Roster, coop.Ledger, history(5)); err != nil || len(span.Blocks) != 3 {
		t.Fatalf("the true history: %v", err)
	}
	for name, lie := range map[string][][]byte{
		"four votes":        history(4),
		"a block left out":  slices.Delete(history(5), 2, 3),
		"a late start":      slices.Delete(history(5), 1, 2),
		"an early end":      history(5)[:3],
		"a block added":     append(history(5), (&protocol.Block{Height: 4}).Encode()),
		"a command changed": slices.Replace(history(5), 1, 2, (&protocol.Block{Height: 1, Commands: [][]byte{{9}}}).Encode()),
	} {
		if _, _, err := checkSpan(coop.Roster, coop.Ledger, lie); err == nil {
			t.Errorf("%s was believed", name)
		}
	}
}

func TestNewsNeedsAQuorumAndNeverGoesBack(t *testing.T) {
	news := News{Roster: coop.Roster}
	show := func(height uint64, votes int) error {
		certificate := coop.Certify(protocol.Outcome{Height: height}, votes)
		return news.learn([][]byte{certificate.Encode()})
	}
	if show(10, 5) != nil || show(99, 4) == nil || show(3, 5) != nil || news.Height() != 10 {
		t.Errorf("the news is of height %d", news.Height())
	}
}

func FuzzAPeersReplyCannotCrashANode(f *testing.F) {
	f.Add(Pack(history(5)))
	f.Fuzz(func(_ *testing.T, reply []byte) {
		if parts, err := Unpack(reply); err == nil {
			_, _, _ = checkSpan(coop.Roster, coop.Ledger, parts)
			_ = (&News{Roster: coop.Roster}).learn(parts)
			_, _, _ = checkRun(coop.Ledger, Point{}, parts)
			_ = (&poll{roster: coop.Roster}).hear(peer.ID{}, parts)
			_, _, _ = checkHistory(coop.Roster, 1, Point{}, parts)
		}
	})
}

func TestAPeerIsServedOneReplyAtATimeAndOnlySoFast(t *testing.T) {
	var meshes [2]*peer.Mesh
	addresses := map[peer.ID]string{}
	for i := range meshes {
		mesh, err := peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer mesh.Close()
		meshes[i], addresses[mesh.Self()] = mesh, mesh.Address()
	}
	meshes[0].SetPeers(addresses)
	meshes[1].SetPeers(addresses)
	var atWork, served atomic.Int32
	new(Server).serve(meshes[0], TopicSpan, 0, func(context.Context, []uint64) ([][]byte, error) {
		defer atWork.Add(-1)
		if atWork.Add(1) > 1 {
			t.Error("two replies are being made for one peer")
		}
		served.Add(1)
		time.Sleep(time.Millisecond)
		return [][]byte{make([]byte, spanBytes)}, nil
	})
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for ctx.Err() == nil {
				call(ctx, meshes[1], meshes[0].Self(), TopicSpan, nil)
			}
		})
	}
	callers.Wait()
	if most := 2 + time.Since(began).Seconds()*(128<<20)/spanBytes; float64(served.Load()) > most {
		t.Errorf("%d spans were served in %v", served.Load(), time.Since(began))
	}
}
