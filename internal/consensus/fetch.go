package consensus

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	fetchTopic peer.Topic = "order/fetch"

	// A reply ends with the bundle that takes it past this. Small replies let several peers share the work.
	// One to each round trip is too little on a slow network, so there a node asks for it doubled, up to this often.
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

// gather waits until the window holds all the bundles named, fetching those it lacks, and reports false if
// that takes longer than patience. The proposer, if there is one, is taken to hold them all.
func (x *exchange) gather(ctx context.Context, names []digest, proposer peer.ID, patience time.Duration) bool {
	missing, stored := x.window.missing(names)
	if len(missing) == 0 {
		return true
	}
	began, giveUp, look, answered := time.Now(), time.After(patience), time.NewTicker(fetchAfter), newSignal()
	defer look.Stop()
	for ; len(missing) > 0; missing, stored = x.window.missing(missing) {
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
		x.share(ctx, missing, proposer, time.Since(began) > hedgeAfter, answered)
	}
	return true
}

// share deals out bundles among the quickest peers that hold them and are not being asked already.
// Each is asked for once, since a second copy would only use up another uplink. Liars may be the only
// peers that claim a bundle, so one that is overdue is asked of any peer, and in the end of all.
func (x *exchange) share(ctx context.Context, names []digest, proposer peer.ID, overdue bool, answered signal) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if names, _ = x.window.missing(names); len(x.contacts) == 0 {
		return
	}
	contacts := slices.SortedFunc(maps.Values(x.contacts), func(a, b *contact) int { return cmp.Compare(a.slowness, b.slowness) })
	most := min(1+len(names)/(x.pool.faults+1), maxFetchNames)
	hedge := max(2*contacts[x.pool.faults].slowness, hedgeAfter)
	if proposer != (peer.ID{}) { // A vote is waiting. A node that is catching up needs its peers' lines for new bundles.
		hedge = min(hedge, longestHedge)
	}
	for _, c := range contacts {
		var part []digest
		for i := 0; i < len(names) && len(part) < most && !c.fetching; i++ {
			name, a := names[i], cmp.Or(x.asked[names[i]], &asked{})
			if time.Since(a.last) >= time.Duration(a.times)*hedge && (overdue || c.id == proposer || x.pool.mayHold(c.place, name)) {
				part, x.asked[name] = append(part, name), &asked{a.times + 1, time.Now()}
			}
		}
		if len(part) > 0 {
			c.fetching = true
			go x.fetch(ctx, c, part, proposer, answered)
		}
	}
}

// fetch may outlast the gather that began it: what comes too late for one round serves the next.
func (x *exchange) fetch(ctx context.Context, from *contact, names []digest, proposer peer.ID, answered signal) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	began, useful := time.Now(), false
	reply, _ := x.mesh.Call(ctx, from.id, fetchTopic, append(encodeList(encodeDigests(names)...), from.doublings))
	items, _ := decodeList(reply, len(names))
	for _, data := range items {
		if b, ok := decodeBundle(data); ok && slices.Contains(names, b.digest) && ctx.Err() == nil {
			if lacked, _ := x.window.missing([]digest{b.digest}); len(lacked) > 0 { // A liar's repeats are not the proposer's doing.
				x.debit(proposer, len(data))
			}
			x.check(x.window.store(b))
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
		answered.raise()
	} else {
		from.slowness = min(from.slowness+time.Since(began)+hedgeAfter, fetchTimeout) // so its turn soon comes again
	}
}

// resize doubles a peer's replies for as long as that does not make them slower, which shows that the
// time goes on the round trip and not on the line. It is called before slowness takes in this fetch.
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
	items, _ := decodeList(request[:last], maxFetchNames)
	names, _ := decodeDigests(items)
	var found [][]byte
	size := 0
	for _, name := range names {
		if data := x.window.bundle(name); data != nil {
			found, size = append(found, data), size+len(data)
			x.pool.relayed(name)
		}
		if size > fetchBytes<<min(request[last], maxDoublings) {
			break
		}
	}
	return encodeList(found...), nil
}
