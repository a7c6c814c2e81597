package market

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/protocol"
)

// A testimony is the whole ledger at one height, as one node reports it.
type testimony struct {
	postings []protocol.Posting
	accounts []*protocol.AccountView
}

func (m *Market) hear(ctx context.Context, r client.Reader, height uint64) (t testimony, err error) {
	for p, err := range r.Journal(ctx, height) {
		if err != nil {
			return t, err
		}
		t.postings = append(t.postings, p)
	}
	for _, member := range m.members {
		view, err := r.Read(ctx, protocol.Query{Kind: protocol.QueryAccount, Account: member.account, Height: height})
		if err != nil {
			return t, err
		}
		t.accounts = append(t.accounts, view.Account)
	}
	return t, nil
}

// hearAll compares the honest nodes, and returns what the first that answered says.
func (m *Market) hearAll(ctx context.Context, honest []protocol.Node) (first testimony, err error) {
	c := m.client(nil)
	recent, err := c.Recent(ctx)
	if err != nil {
		return first, err
	}
	height := max(recent.Height, m.newest.Load())
	for i, node := range c.Roster().Committee().Nodes {
		if !slices.ContainsFunc(honest, func(n protocol.Node) bool { return n.Key == node.Key }) {
			continue
		}
		switch t, err := m.hear(ctx, c.Reader(m.Steward).From(i), height); {
		case err != nil:
			m.Broke(check.SameHistory, "%s did not answer at height %d: %v", node.Name, height, err)
		case first.accounts == nil:
			first = t
		case !reflect.DeepEqual(t, first):
			m.Broke(check.SameHistory, "%s differs from the nodes before it at height %d", node.Name, height)
		}
	}
	if first.accounts == nil {
		return first, fmt.Errorf("no honest node answered at height %d", height)
	}
	return first, nil
}

// A history is the journal, sorted into each account's statement.
type history struct {
	lines     map[protocol.AccountID][]protocol.Line
	confirmed map[spend]bool
	bounced   map[protocol.SpendID]bool
}

func (m *Market) replay(postings []protocol.Posting) history {
	h := history{map[protocol.AccountID][]protocol.Line{}, map[spend]bool{}, map[protocol.SpendID]bool{}}
	tips := map[protocol.DeviceID]uint64{}
	for _, p := range postings {
		if d := p.Run.Device; d != 0 {
			if p.Run.First != tips[d]+1 {
				m.Broke(check.NoGaps, "entry %d of device %d follows entry %d", p.Run.First, d, tips[d])
			}
			tips[d] = p.Run.Last()
		}
		for line := range p.Lines() {
			m.count("history_" + string(line.Kind))
			if line.Kind == protocol.MovedBySpend {
				if s := spendIn(line); m.saved[s] == nil || h.confirmed[s] {
					m.Broke(check.ExactlyOnce, "%+v was not saved, or is in the history twice", s)
				}
				h.confirmed[spendIn(line)] = true
			} else if line.Kind == protocol.MovedByBounce {
				h.bounced[spendIn(line).SpendID] = true
			}
			h.lines[line.From] = append(h.lines[line.From], line)
			if line.To != line.From {
				h.lines[line.To] = append(h.lines[line.To], line)
			}
		}
	}
	return h
}

// paid reports whether a spend is in its payee's statement.
func (h history) paid(s spend) bool { return h.confirmed[s] && !h.bounced[s.SpendID] }

// statement is an account's lines up to a height.
func (h history) statement(account protocol.AccountID, height uint64) []protocol.Line {
	lines := h.lines[account]
	return lines[:sort.Search(len(lines), func(i int) bool { return lines[i].Height > height })]
}

func (h history) sums(account protocol.AccountID, height uint64) (balance, advanced protocol.Amount) {
	for _, line := range h.statement(account, height) {
		if balance += changeTo(account, line); isLoan(line) {
			advanced += changeTo(account, line)
		}
	}
	return balance, advanced
}

func changeTo(account protocol.AccountID, line protocol.Line) (change protocol.Amount) {
	if line.To == account {
		change += line.Amount
	}
	if line.From == account {
		change -= line.Amount
	}
	return change
}

func isLoan(line protocol.Line) bool {
	return line.Kind == protocol.MovedByAdvance || line.Kind == protocol.MovedByRepayment
}
