package check

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// patience is how long after the faults end a node may take to catch up.
	patience     = 120 * time.Second
	pollInterval = 100 * time.Millisecond
	callTimeout  = 60 * time.Second
)

// A Committee is a running committee, to be asked through its public API.
type Committee struct {
	Roster    *protocol.Roster
	Transport client.Transport
	Steward   ed25519.PrivateKey // any one steward may read everything
	Honest    []protocol.Node    // those that never lied
}

// Check holds the record against each honest node's own word. Call it once all
// faults have ended and every device has stopped.
func (c Committee) Check(ctx context.Context, rec *record.Record) (*Report, error) {
	var height uint64
	if n := len(rec.Sightings); n > 0 {
		height = rec.Sightings[n-1].Height
	}
	for _, node := range c.Honest {
		height = max(height, c.newestOf(ctx, node).Height)
	}
	deadline := time.Now().Add(patience)
	nodes := make([]Node, len(c.Honest))
	for i, node := range c.Honest {
		nodes[i] = &remote{committee: c, node: node, height: height, deadline: deadline}
	}
	return Run(ctx, rec, nodes)
}

// newestOf is zero for a node that does not say; reading it will then show why.
func (c Committee) newestOf(ctx context.Context, node protocol.Node) protocol.Outcome {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := c.Transport.Status(ctx, node, c.Roster.Epoch())
	if err != nil {
		return protocol.Outcome{}
	}
	certificate, err := protocol.DecodeCertificate(status.Certificate)
	if err != nil {
		return protocol.Outcome{}
	}
	return certificate.Outcome
}

// remote reads one node as of one height.
type remote struct {
	committee Committee
	node      protocol.Node
	height    uint64
	deadline  time.Time // for being able to answer at all
}

func (r *remote) Name() string { return r.node.Name }

func (r *remote) Accounts(ctx context.Context, yield func(*protocol.AccountView)) error {
	for q := (protocol.Query{Kind: protocol.QueryAccounts}); ; {
		view, err := r.read(ctx, q, func(v *protocol.View) bool { return v.Accounts != nil })
		if err != nil {
			return err
		}
		for i := range view.Accounts.Accounts {
			yield(&view.Accounts.Accounts[i])
		}
		if q.Account = view.Accounts.Next; q.Account == 0 {
			return nil
		}
	}
}

func (r *remote) Statement(ctx context.Context, account uint64, yield func(*protocol.Line)) error {
	for q := (protocol.Query{Kind: protocol.QueryStatement, Account: protocol.AccountID(account)}); ; {
		view, err := r.read(ctx, q, func(v *protocol.View) bool { return v.Statement != nil })
		if err != nil {
			return err
		}
		for i := range view.Statement.Entries {
			yield(&view.Statement.Entries[i])
		}
		if q.Cursor = view.Statement.Next; len(q.Cursor) == 0 {
			return nil
		}
	}
}

// History fetches each page while the last is being replayed.
func (r *remote) History(ctx context.Context, yield func(*Posting)) error {
	pages := make(chan *protocol.View, 1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(pages)
		for q := (protocol.Query{Kind: protocol.QueryJournal}); ; {
			view, err := r.read(ctx, q, func(v *protocol.View) bool { return v.Journal != nil })
			if err != nil {
				return err
			}
			select {
			case pages <- view:
			case <-ctx.Done():
				return ctx.Err()
			}
			if q.Cursor = view.Journal.Next; len(q.Cursor) == 0 {
				return nil
			}
		}
	})
	group.Go(func() error {
		for view := range pages {
			for posting, err := range view.Journal.All() {
				if err != nil {
					return err
				}
				unfold(&posting, yield)
			}
		}
		return nil
	})
	return group.Wait()
}

// unfold takes a run of the journal apart, entry by entry.
func unfold(from *protocol.Posting, yield func(*Posting)) {
	p := &Posting{Height: from.Height, Time: from.Time, From: uint64(from.Account), Device: uint64(from.Run.Device)}
	if from.Run.Device == 0 {
		p.Kind = map[protocol.Movement]PostingKind{protocol.MovedByAdvance: Advance, protocol.MovedByRepayment: Repayment,
			protocol.MovedByDues: MonthlyDues, protocol.MovedBySalesDues: SalesDues, protocol.MovedByOpening: OpeningBalance}[from.Kind]
		p.To, p.Amount = uint64(from.To), int64(from.Amount)
		yield(p)
	}
	for seq, e := range from.Run.All() {
		p.Kind, p.Seq, p.To, p.Amount = Spend, seq, uint64(e.To), int64(e.Amount)
		yield(p)
	}
}

// read asks until the node answers, or has had its time to catch up.
func (r *remote) read(ctx context.Context, q protocol.Query, answers func(*protocol.View) bool) (*protocol.View, error) {
	q.Height, q.Node, q.Alone, q.Key = r.height, r.node.Key, true, protocol.PublicKeyOf(r.committee.Steward)
	var earlier error // the latest try may have failed only because the context ended
	for {
		view, err := r.ask(ctx, q)
		if err == nil && answers(view) {
			return view, nil
		}
		if err == nil {
			err = errors.New("the answer is to another kind of query")
		}
		code := protocol.CodeOf(err)
		if code != protocol.Busy && time.Now().After(r.deadline) || code == protocol.StaleHeight {
			return nil, fmt.Errorf("reading %s at height %d: %w", q.Kind, r.height, err)
		}
		select {
		case <-time.After(pollInterval):
			earlier = err
		case <-ctx.Done():
			return nil, fmt.Errorf("reading %s at height %d: %w; its last answer was: %v", q.Kind, r.height, ctx.Err(), cmp.Or(earlier, err))
		}
	}
}

func (r *remote) ask(ctx context.Context, q protocol.Query) (*protocol.View, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	q.Time = max(protocol.TimeOf(time.Now()), r.committee.newestOf(ctx, r.node).Time) // tests move the nodes' clocks
	raw, err := r.committee.Transport.Read(ctx, r.node, protocol.SignQuery(r.committee.Roster.Ledger, r.committee.Steward, q))
	if err != nil {
		return nil, err
	}
	answer, err := r.committee.Roster.VerifyAnswer(&q, raw)
	if err != nil {
		return nil, err
	}
	return answer.View()
}
