package history

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// DefaultGeneration trades rows on disk against memory, and against the time that Open takes.
	DefaultGeneration = 8 << 20
	// maxGenerationPostings keeps the rows of even the busiest vendor quick to read.
	maxGenerationPostings = 1 << 18
)

// lists holds, for each account, the postings of the unfinished generation that concern it.
type lists struct {
	start    uint64 // the last posting before the generation
	items    int
	accounts []list
}

type list struct {
	last  uint32 // counted from the generation's start
	steps []byte
}

// concerned visits the accounts in whose statements a posting shows, some perhaps more than once.
func concerned(p *protocol.Posting, visit func(protocol.AccountID)) {
	if p.Run.Device == 0 {
		visit(protocol.Reserve)
		visit(p.Account)
		return
	}
	spent := false
	for _, e := range p.Run.All() {
		if e.Kind == protocol.Spend {
			if spent = true; !p.Bounces(&e) {
				visit(e.To)
			}
		}
	}
	if spent {
		visit(p.Account)
	}
}

func (l *lists) add(number uint64, p *protocol.Posting) {
	if need := int(max(p.Accounts, p.Account+1)); need > len(l.accounts) {
		l.accounts = append(l.accounts, make([]list, need-len(l.accounts))...)
	}
	at := uint32(number - l.start)
	concerned(p, func(account protocol.AccountID) {
		if list := &l.accounts[account]; list.last != at {
			list.steps, list.last = binary.AppendUvarint(list.steps, uint64(at-list.last)), at
			l.items++
		}
	})
}

func (l *lists) writeTo(batch *pebble.Batch) {
	for account, list := range l.accounts {
		if len(list.steps) > 0 {
			_ = batch.Set(listKey(protocol.AccountID(account), l.start), list.steps, nil)
		}
	}
}

func (l *lists) restart(start uint64) {
	clear(l.accounts)
	l.start, l.items = start, 0
}

// A row is one account's list for one generation.
type row struct {
	start uint64
	steps []byte
}

// row stays valid while more is added, since steps are only ever appended.
func (l *lists) row(account protocol.AccountID) row {
	if int(account) >= len(l.accounts) {
		return row{start: l.start}
	}
	return row{l.start, l.accounts[account].steps}
}

// A span is the postings numbered from low to high, both included, and the way to go through them.
type span struct {
	low, high uint64
	backward  bool
}

// walk visits the row's numbers within a span, and reports whether visit wants more.
func (r row) walk(s span, visit func(number uint64) bool) bool {
	var numbers []uint64
	for number, steps := r.start, r.steps; len(steps) > 0; {
		step, n := binary.Uvarint(steps)
		if number += step; n <= 0 || number > s.high {
			break
		}
		if steps = steps[n:]; number >= s.low {
			numbers = append(numbers, number)
		}
	}
	if s.backward {
		slices.Reverse(numbers)
	}
	return !slices.ContainsFunc(numbers, func(number uint64) bool { return !visit(number) })
}

// walkList visits the numbers of an account's postings within a span, until visit returns false.
func (x *Index) walkList(account protocol.AccountID, s span, visit func(number uint64) bool) error {
	x.mu.Lock()
	recent := x.recent.row(account)
	x.mu.Unlock()
	if s.backward && !recent.walk(s, visit) {
		return nil
	}
	// The bound leaves out the recent row, should it reach the disk meanwhile.
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: listKey(account, 0), UpperBound: listKey(account, recent.start)})
	if err != nil {
		return err
	}
	var found bool
	step := rows.Next
	if s.backward {
		found, step = rows.SeekLT(listKey(account, s.high)), rows.Prev
	} else {
		found = rows.SeekLT(listKey(account, s.low)) || rows.Error() == nil && rows.First()
	}
	more := true
	for ; found && more; found = step() {
		_, start := splitPairKey(rows.Key())
		steps, err := rows.ValueAndErr()
		if err != nil {
			return errors.Join(err, rows.Close())
		}
		more = row{start, steps}.walk(s, visit)
	}
	if more && !s.backward {
		recent.walk(s, visit)
	}
	return rows.Close()
}
