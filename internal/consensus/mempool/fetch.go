package mempool

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

const (
	FetchTopic peer.Topic = "order/fetch"

	// A reply ends with the bundle that takes it past fetchBytes. Small replies let several peers share the work. On a slow
	// network one such reply for each round trip is too little, so a node may ask for the size doubled, up to maxDoublings
	// times.
	fetchBytes    = 128 << 10
	maxDoublings  = 4
	maxFetchNames = 512
	// A bundle that a proposal names is usually already on its way from the node that made it.
	fetchAfter = 20 * time.Millisecond
	// The peer asked may be dead or lying, so another is asked too, after twice what an honest one has been taking.
	hedgeAfter, longestHedge = 200 * time.Millisecond, time.Second
	// fetchTimeout lets the largest reply come at 300 kbit/s.
	fetchTimeout = 10 * time.Second
)

// asked counts the fetches under way for one bundle.
type asked struct {
	times int
	last  time.Time
}

// gather waits until the block log holds all the bundles named, fetching those it lacks, and reports false if
// that takes longer than patience. The proposer, if there is one, is taken to hold them all. Meanwhile it asks for the later
// ones too, unless the log holds more of those than would fill a block.
func (x *exchange) gather(ctx context.Context, names, later []bundle.Digest, proposer peer.ID, patience time.Duration, inVain func() bool) bool {
	missing, stored := x.log.Missing(names)
	if len(missing) == 0 {
		return true
	}
	// A proposal may name far more than a block can hold, and the rest would only fill the disk.
	fits := func() bool { return proposer == peer.ID{} || x.log.LoadOf(names).Within(bundle.MaxBlock) }
	began, giveUp, look, answered := time.Now(), time.After(patience), time.NewTicker(fetchAfter), wake.NewSignal()
	defer look.Stop()
	for ; len(missing) > 0; missing, stored = x.log.Missing(missing) {
		if !fits() {
			return false
		}
		select {
		case <-stored:
			continue
		case <-answered:
		case <-look.C:
		case <-giveUp:
			return false
		case <-ctx.Done():
			return false
		}
		if !x.log.LoadOf(later).Within(bundle.MaxBlock) {
			later = nil
		}
		x.share(ctx, slices.Concat(missing, later), proposer, time.Since(began) > hedgeAfter, fits, answered)
		if inVain != nil && inVain() {
			return false
		}
	}
	return true
}

// share divides the missing bundles among the quickest peers that hold them and have no fetch under way. At first each
// bundle is asked of one peer, since a second copy would only use up another uplink. But the only peers that announce a
// bundle may be Byzantine, so an overdue one is asked of any peer, and in the end of all.
func (x *exchange) share(ctx context.Context, names []bundle.Digest, proposer peer.ID, overdue bool, fits func() bool, answered wake.Signal) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if names, _ = x.log.Missing(names); len(x.contacts) == 0 {
		return
	}
	contacts := slices.SortedFunc(maps.Values(x.contacts), func(a, b *contact) int { return cmp.Compare(a.slowness, b.slowness) })
	most := min(1+len(names)/(x.lanes.faults+1), maxFetchNames)
	hedge := max(2*contacts[x.lanes.faults].slowness, hedgeAfter)
	if proposer != (peer.ID{}) { // A vote is waiting. A node that is catching up needs its peers' lines for new bundles.
		hedge = min(hedge, longestHedge)
	}
	for _, c := range contacts {
		var part []bundle.Digest
		for i := 0; i < len(names) && len(part) < most && !c.fetching; i++ {
			name, a := names[i], cmp.Or(x.asked[names[i]], &asked{})
			if time.Since(a.last) >= time.Duration(a.times)*hedge && (overdue || c.id == proposer || x.lanes.mayHold(c.index, name)) {
				part, x.asked[name] = append(part, name), &asked{a.times + 1, time.Now()}
			}
		}
		if len(part) > 0 {
			c.fetching = true
			go x.fetch(ctx, c, part, proposer, fits, answered)
		}
	}
}

// fetch asks one peer for bundles. It may outlast the gather that began it, since a bundle that is too late for one
// round is of use in the next.
func (x *exchange) fetch(ctx context.Context, from *contact, names []bundle.Digest, proposer peer.ID, fits func() bool, answered wake.Signal) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout+3*x.lanes.tempo.Limits().Trip) // A call on a new link takes three round trips.
	defer cancel()
	began, useful := time.Now(), false
	reply, _ := x.mesh.Call(ctx, from.id, FetchTopic, append(codec.Pack(bundle.EncodeDigests(names)), from.doublings))
	items, _ := codec.Unpack(reply, len(names))
	for _, data := range items {
		if b, ok := bundle.Decode(data); ok && slices.Contains(names, b.Digest) && ctx.Err() == nil && fits() {
			if lacked, _ := x.log.Missing([]bundle.Digest{b.Digest}); len(lacked) > 0 { // A liar's repeats are not the proposer's doing.
				x.debit(proposer, len(data))
			}
			x.check(x.log.Store(b))
			x.sampleFetched(b)
			useful = true
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, name := range names {
		if x.asked[name].times--; x.asked[name].times == 0 {
			delete(x.asked, name)
		}
	}
	from.resize(len(reply), time.Since(began))
	if from.fetching = false; useful {
		from.slowness = time.Since(began)
		answered.Raise()
	} else {
		from.slowness = min(from.slowness+time.Since(began)+hedgeAfter, fetchTimeout) // so its turn soon comes again
	}
}

// resize doubles the size of a peer's replies for as long as that does not make them slower, which shows that the round
// trip limits them and not the bandwidth. It must be called before slowness is updated for this fetch.
func (c *contact) resize(bytes int, took time.Duration) {
	if bytes == 0 || took > c.slowness*3/2 {
		c.doublings = max(c.doublings, 1) - 1
	} else if bytes > fetchBytes<<c.doublings && took > 2*hedgeAfter && took < fetchTimeout/3 {
		c.doublings = min(c.doublings+1, maxDoublings)
	}
}

// serve answers a fetch with the first few of the bundles that it holds. The request ends with a byte of doublings.
func (x *exchange) serve(_ peer.ID, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, errors.New("the fetch is empty")
	}
	last := len(request) - 1
	items, _ := codec.Unpack(request[:last], maxFetchNames)
	names, _ := bundle.DecodeDigests(items)
	var found [][]byte
	size := 0
	for _, name := range names {
		if data := x.log.Bundle(name); data != nil {
			found, size = append(found, data), size+len(data)
			x.lanes.relayed(name)
		}
		if size > fetchBytes<<min(request[last], maxDoublings) {
			break
		}
	}
	return codec.Pack(found), nil
}
