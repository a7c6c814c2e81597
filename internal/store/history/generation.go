package history

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// DefaultGeneration trades memory, at about 36 bytes an item, against the reads that a query makes: one for each generation.
const DefaultGeneration = 4 << 20

// A generation holds the items of the latest postings, in the ledger's order. It is only
// appended to, so a copy can be read without a lock, all but its newest.
type generation struct {
	start    uint64 // the last posting before it
	above    uint64 // the last height before it
	postings []span
	count    uint32 // of items
	chunks   []*[chunkItems]item
	accounts protocol.AccountID                 // the first number that no account has had
	newest   sparse[protocol.AccountID, uint32] // one more than the index of each account's last item
}

// chunkItems lets a generation grow without being copied.
const chunkItems = 1 << 10

// A span is one posting's items.
type span struct {
	first  uint32
	bodies []byte
}

type item struct {
	account protocol.AccountID
	earlier uint32 // one more than the index of the account's item before this one
	posting uint32 // counted from the generation's first
	body    uint32 // its offset among that posting's
}

func generationAfter(at progress) *generation {
	return &generation{start: at.Postings, above: at.Height}
}

func (g *generation) item(i uint32) *item { return &g.chunks[i/chunkItems][i%chunkItems] }

func (g *generation) add(p *prepared) {
	g.accounts = max(g.accounts, max(p.Accounts, p.Account, p.To)+1)
	posting, offset := uint32(len(g.postings)), uint32(0)
	g.postings = append(g.postings, span{g.count, p.bodies})
	for _, account := range p.accounts {
		if g.count%chunkItems == 0 {
			g.chunks = append(g.chunks, new([chunkItems]item))
		}
		it := g.item(g.count)
		*it = item{account: account, posting: posting, body: offset}
		g.count++
		if account < g.accounts { // A spend to any other has bounced, and is in no payee's statement.
			newest := g.newest.edit(account)
			it.earlier, *newest = *newest, g.count
		}
		offset += uint32(len(bodyAt(p.bodies[offset:])))
	}
}

// read returns an item's position and body.
func (g *generation) read(i uint32) (position, body) {
	it := g.item(i)
	p := &g.postings[it.posting]
	return positionOf(g.start+uint64(it.posting)+1, uint64(i-p.first)), bodyAt(p.bodies[it.body:])
}

// find visits those of some wants in the generation that are listed under an account. It lets its misses of the cache overlap.
func (g *generation) find(account protocol.AccountID, wants []want, visit func(want, body)) {
	var items [batch]item
	var bodies [batch]body
	for wants := range slices.Chunk(wants, batch) {
		for n, w := range wants {
			items[n] = *g.item(g.postings[w.at().number()-g.start-1].first + uint32(w.at().slot()))
		}
		g.fetch(items[:len(wants)], &bodies)
		for n, w := range wants {
			if items[n].account == account {
				visit(w, bodies[n])
			}
		}
	}
}

// batch is how many items are fetched from memory together.
const batch = 64

func (g *generation) fetch(items []item, bodies *[batch]body) {
	for n := range items {
		bodies[n] = bodyAt(g.postings[items[n].posting].bodies[items[n].body:])
	}
}

// A chain is one account's view of a generation at some moment.
type chain struct {
	generation
	from uint32 // the account's newest
}

func (g *generation) chainOf(account protocol.AccountID) chain {
	return chain{*g, g.newest.get(account)}
}
