package liar

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has the lies that are meant to use up the honest nodes' uplinks.

const (
	leastHoarded = 16 << 10 // smaller messages on the bundles' links say what the node holds
	greedyLinks  = 4        // to each peer
)

// hoard makes a bundle differ for each peer.
func (l *Liar) hoard(to peer.ID, bundle []byte) []byte {
	if len(bundle) < leastHoarded {
		return bundle
	}
	l.count("hoarded_bundles", 1)
	bundle = bytes.Clone(bundle)
	copy(bundle[len(bundle)-8:], to[:])
	return bundle
}

// withholds leaves just enough nodes with the liar's bundles for them to be sequenced, and makes every
// confirmation wait for the nodes that lack them.
func (l *Liar) withholds(to peer.ID, topic peer.Topic) bool {
	return isVote(topic) || topic == fetchTopic || topic == bundleTopic && l.deceived(protocol.PublicKey(to))
}

// fetchGreedily catches up from every peer without end, whenever the liar is to.
func (l *Liar) fetchGreedily(ctx context.Context) error {
	mesh, err := peer.Listen(peer.Config{Key: l.home.Key, Listen: "127.0.0.1:0"})
	if err != nil {
		return err
	}
	defer mesh.Close()
	addresses := map[peer.ID]string{}
	for _, card := range l.founding.Committee().Nodes {
		addresses[peer.ID(card.Key)] = card.Peer
		if instead, ok := l.home.Config.Dial[card.Peer]; ok {
			addresses[peer.ID(card.Key)] = instead
		}
	}
	mesh.SetPeers(addresses)
	var fetching sync.WaitGroup
	for _, id := range mesh.Peers() {
		for range greedyLinks {
			fetching.Go(func() {
				for throttle.Sleep(ctx, lookEvery) == nil {
					if l.tells(workload.LieGreedy) && !l.inGang(protocol.PublicKey(id)) {
						reply, _ := mesh.Call(ctx, id, catchup.TopicSpan, binary.BigEndian.AppendUint64(nil, 1))
						l.count("greedy_bytes", len(reply))
					}
				}
			})
		}
	}
	fetching.Wait()
	return nil
}
