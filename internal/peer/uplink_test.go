package peer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/lab/link"
)

func TestAVoteDoesNotQueueBehindBulk(t *testing.T) {
	t.Parallel()
	node, uplink := listen(t, Config{}), link.NewUplink(20)
	peers := []*Mesh{listen(t, Config{}), listen(t, Config{}), listen(t, Config{})}
	addresses := map[ID]string{}
	for _, peer := range peers {
		wire, err := link.NewWire(peer.Address(), 0, uplink, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer wire.Close()
		addresses[peer.Self()] = wire.Address()
		peer.SetPeers(map[ID]string{node.Self(): node.Address()})
	}
	node.SetPeers(addresses)

	var arrived atomic.Int64
	for _, peer := range peers {
		peer.Handle("bulk", func(_ ID, message []byte) { arrived.Add(int64(len(message))) })
		for range 4 {
			go func(bulk *Link) {
				for bulk.Send(make([]byte, 16<<10)) && bulk.Drain() == nil {
				}
			}(node.Dial(peer.Self(), "bulk"))
		}
	}
	peers[0].Serve("vote", func(context.Context, ID, []byte) ([]byte, error) { return nil, nil })
	var ahead []int64 // of each vote, in bytes
	for range 21 {
		before := arrived.Load()
		if _, err := node.Call(t.Context(), peers[0].Self(), "vote", []byte{1}); err != nil {
			t.Fatal(err)
		}
		ahead = append(ahead, arrived.Load()-before)
		time.Sleep(20 * time.Millisecond)
	}
	// The twelve connections would keep 3 MiB in the queue.
	if slices.Sort(ahead); ahead[len(ahead)/2] > 512<<10 {
		t.Errorf("votes waited behind %d bytes", ahead)
	}
}

func TestAPeerCannotAcknowledgeWhatItHasNotRead(t *testing.T) {
	for name, sent := range map[string][]uint32{"early": nil, "guessed": {7}} {
		l := &Link{ctx: t.Context(), liveness: liveness{peer: new(peerLiveness)}, nonces: make(chan nonce, maxNonces)}
		for _, number := range sent {
			l.nonces <- nonce{number: number, flow: &flow{window: make(chan bool, 1)}}
		}
		if err := l.read(bytes.NewReader([]byte{echoFrame, 0, 0, 0, 8})); !errors.Is(err, errFraming) {
			t.Errorf("an echo that was %s gave %v", name, err)
		}
	}
}

func TestAThirdOfThePeersCanNeitherHideAQueueNorInventOne(t *testing.T) {
	const queue = 100 * time.Millisecond
	for _, lie := range []time.Duration{0, time.Hour} {
		p := &probes{peers: map[ID]*probe{}}
		for i, last := range []time.Duration{lie, lie, queue, queue, queue, queue} {
			p.peers[ID{byte(i)}] = &probe{link: &Link{ctx: t.Context()}, last: last, since: time.Now()}
		}
		if got, _ := p.queue(); got != queue {
			t.Errorf("two peers that say %v make it %v", lie, got)
		}
	}
}

func TestOnlyThePresentCommitteeIsTimed(t *testing.T) {
	node, addresses := listen(t, Config{}), map[ID]string{}
	for i := range 13 {
		addresses[ID{byte(i)}] = "127.0.0.1:1"
	}
	node.SetPeers(addresses)
	p := &probes{mesh: node, peers: map[ID]*probe{}}
	p.send(t.Context())
	node.SetCommittee([]ID{node.Self(), {0}, {1}, {2}, {3}, {4}, {5}})
	if p.send(t.Context()); len(p.peers) != 6 {
		t.Errorf("%d peers have a say in the uplink's rate", len(p.peers))
	}
}

func TestACallCountsItsReply(t *testing.T) {
	caller, server := listen(t, Config{}), listen(t, Config{})
	addresses := map[ID]string{caller.Self(): caller.Address(), server.Self(): server.Address()}
	caller.SetPeers(addresses)
	server.SetPeers(addresses)
	server.Serve("bulk", func(context.Context, ID, []byte) ([]byte, error) { return make([]byte, 100_000), nil })
	var arrived atomic.Int64
	if _, err := caller.Call(Counting(t.Context(), &arrived), server.Self(), "bulk", []byte{1}); err != nil || arrived.Load() != 1+100_000 {
		t.Errorf("%d bytes were counted: %v", arrived.Load(), err)
	}
}

func TestRepliesToKnownLiarsShareASmallPartOfTheUplink(t *testing.T) {
	node := listen(t, Config{})
	node.SetCaught(func(id ID) bool { return id[0] > 0 })
	began, given := time.Now(), 0
	for i := range 10_000 {
		if node.uplink.spareFor(ID{byte(1 + i%2)}, true) != nil {
			given += quantum
		}
	}
	if most := 32*quantum + int(liarsSpare*time.Since(began).Seconds()); given == 0 || given > most {
		t.Errorf("liars were given %d bytes, of %d at most", given, most)
	}
	if node.uplink.spareFor(ID{}, true) == nil || node.uplink.spareFor(ID{1}, false) == nil {
		t.Error("other traffic was held back")
	}
}
