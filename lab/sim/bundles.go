package sim

import (
	"bytes"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has the lies about bundles. The node that dials a lane sends its bundles down it, and the other answers with
// announcements: the digests of all that it holds.

const (
	bundleTopic peer.Topic = "order/bundle"
	fetchTopic  peer.Topic = "order/fetch"
	reportTopic peer.Topic = "order/report"

	hoardSize = 100 << 10
	floodSize = 4 << 10
)

// isBundle tells a bundle, which opens with 8 bytes of salt, from announcements.
func isBundle(message []byte) bool {
	_, err := codec.Unpack(message, len(message))
	return err == nil && bytes.HasPrefix(message, []byte{8, 0})
}

// A bait is a bundle that the liars put in a block, and let only some nodes have.
type bait struct {
	data, digest []byte
	holders      []*machine
	wanted       map[peer.ID]bool // by holders that have asked for it
	announced    bool             // the liars tell all that they hold it, for as long as the run lasts
}

// layBait returns the digest of a new bait. Its holders get it when they ask, or else it is pushed to them, and they announce it.
func (g *gang) layBait(r *rand.Rand, c *chain, by *machine, holders []*machine, announced, pushed bool) []byte {
	salt := binary.BigEndian.AppendUint64(nil, uint64(c.committee.Index(by.card.Key))<<48|r.Uint64()>>16)
	data := join(salt, []byte("bait"))
	digest := sha256.Sum256(data)
	b := &bait{data: data, digest: digest[:], holders: holders, wanted: map[peer.ID]bool{}, announced: announced}
	g.baits = append(g.baits, b)
	lane := bundleTopic
	g.log.Info("BAIT", "holders", namesOf(holders), "announced", b.announced, "pushed", pushed)
	g.done["baits"]++
	for _, m := range those(g.machines, honest) {
		if b.announced {
			g.send(m, b.digest, func(l link) bool { return l.topic == lane && l.inbound })
		}
		if pushed && slices.Contains(holders, m) {
			g.send(m, data, func(l link) bool { return l.topic == lane && !l.inbound && l.from == by })
		}
	}
	return b.digest
}

// falseAnnouncements is what the liars add to a new lane.
func (g *gang) falseAnnouncements() (announcements []byte) {
	for _, b := range g.baits {
		if b.announced {
			announcements = append(announcements, b.digest...)
		}
	}
	return announcements
}

func (g *gang) overhearFetch(from *machine, request []byte) {
	for _, b := range g.baits {
		if slices.Contains(b.holders, from) && bytes.Contains(request, b.digest) {
			b.wanted[peer.ID(from.card.Key)] = true
		}
	}
}

// serveBait returns what replaces a liar's reply to a fetch, or nil. A bait goes to its holders and to nobody else,
// though the liar's own engine fetches it like any other bundle, and would give it to all who ask.
func (g *gang) serveBait(to peer.ID, reply []byte) []byte {
	for _, b := range g.baits {
		if b.wanted[to] {
			delete(b.wanted, to)
			return append([]byte{0}, join(b.data)...)
		}
	}
	if slices.ContainsFunc(g.baits, func(b *bait) bool { return bytes.Contains(reply, b.data) }) {
		return []byte{0}
	}
	return nil
}

// hoard lets each bundle reach only one honest node.
func (g *gang) hoard(to peer.ID, bundle []byte) []byte {
	victims := g.honestMembers()
	if victims[crc32.ChecksumIEEE(bundle)%uint32(len(victims))].card.Key != protocol.PublicKey(to) {
		return nil
	}
	return bundle
}

// rubbish is what one liar adds to its lane. A hoarding liar adds it all the time. A flooding liar waits until it does most harm,
// which is while blocks get no certificates, and so cannot be pruned.
func (g *gang) rubbish() func() [][]byte {
	var last time.Time
	return func() [][]byte {
		size, every := floodSize, 25*time.Millisecond
		if g.hoards {
			size, every = hoardSize, 200*time.Millisecond
		}
		if !g.lying || time.Since(last) < every {
			return nil
		}
		if last = time.Now(); !g.hoards && !g.certificatesStall() {
			return nil
		}
		command := make([]byte, size)
		cryptorand.Read(command)
		return [][]byte{command}
	}
}

// certificatesStall reports whether honest nodes have blocks that lack a certificate, and have had no new one for a second.
func (g *gang) certificatesStall() bool {
	var applied, certified uint64
	for _, m := range g.honestMembers() {
		health := m.health()
		applied, certified = max(applied, health.Applied), max(certified, health.Certified)
	}
	if applied == certified || certified != g.certified {
		g.certified, g.certifiedAt = certified, time.Now()
	}
	return time.Since(g.certifiedAt) > time.Second
}
