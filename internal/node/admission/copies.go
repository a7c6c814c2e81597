package admission

import (
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// A device whose node is slow, or lies, sends its sync to others too. By then it has often been confirmed. So a node
// keeps the results of its latest blocks, and answers such a copy at once, where sequencing it again would take as long as the first.
const (
	resultsKeptFor = 3 * time.Second
	maxKeptBlocks  = 64
)

type latestResults struct {
	mu     sync.RWMutex
	blocks []keptBlock // oldest first
}

type keptBlock struct {
	ledger.Applied
	at          time.Time
	certificate *protocol.Certificate // nil until it comes
}

func (l *latestResults) add(applied *ledger.Applied) {
	b := keptBlock{Applied: *applied, at: time.Now()}
	b.Block, b.Postings = protocol.Block{}, nil // most of its memory
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocks = append(l.blocks, b)
	for len(l.blocks) > maxKeptBlocks || b.at.Sub(l.blocks[0].at) > resultsKeptFor {
		l.blocks[0], l.blocks = keptBlock{}, l.blocks[1:]
	}
}

func (l *latestResults) certify(certificate *protocol.Certificate) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.blocks {
		if l.blocks[i].Outcome == certificate.Outcome {
			l.blocks[i].certificate = certificate
		}
	}
}

// answered returns a request that already has a command's confirmation, or nil. A refusal is not given again, since its reason may have passed.
func (l *latestResults) answered(command *protocol.Verified) *Request {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for n := range slices.Backward(l.blocks) {
		b := &l.blocks[n]
		if time.Since(b.at) > resultsKeptFor {
			break
		}
		if i := b.PlaceOf(command.Name); i >= 0 && b.certificate != nil && b.Results[i].Code == protocol.OK {
			r := &Request{Command: command, Done: make(chan struct{}), Confirmation: b.Confirmation(i, *b.certificate).Encode()}
			close(r.Done)
			return r
		}
	}
	return nil
}
