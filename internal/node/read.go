package node

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is the life of a query, from top to bottom:
//
//	check -> wait for its height -> order its hand-ins -> look up -> have f peers sign -> answer

// readPatience is how long a query waits for the height that it names.
const readPatience = 2 * time.Second

// Read returns the answer to a query, signed by this node and f others.
func (n *Node) Read(ctx context.Context, raw []byte) (answer []byte, err error) {
	defer func() { n.metrics.countRequest("read", err) }()
	t, err := n.serving()
	if err != nil {
		return nil, err
	}
	var q *protocol.Query
	if gone := t.check(ctx, throttle.Ordinary, func() { q, err = t.verifyQuery(raw, t.key) }); gone != nil || err != nil {
		return nil, cmp.Or(gone, err)
	}
	if err := t.reach(ctx, q, q.Height); err != nil {
		return nil, err
	}
	reader, err := t.readerOf(q)
	if err != nil {
		return nil, err
	}
	if err := t.gate.takeRead(reader, readCost+readByteCost*time.Duration(len(raw))); err != nil {
		return nil, err
	}
	if err := t.handIn(ctx, reader, q.HandIns); err != nil {
		return nil, err
	}
	end := t.gate.load.Begin()
	defer func() { end(err == nil) }()
	defer t.metrics.read.since(time.Now())
	found, err := t.lookUpFor(ctx, reader, q)
	if err != nil {
		return nil, err
	}
	votes, err := t.gatherVotes(ctx, q, found)
	if err != nil {
		return nil, err
	}
	return (&protocol.Answer{Body: found.body, Votes: votes}).Encode(), nil
}

// verifyQuery refuses a query that was not signed for one node to answer.
func (t *term) verifyQuery(raw []byte, asked protocol.PublicKey) (*protocol.Query, error) {
	q, err := protocol.VerifyQuery(t.roster.Ledger, raw)
	if err == nil && q.Node != asked {
		return nil, protocol.Errorf(protocol.Malformed, "this query was signed for another node")
	}
	return q, err
}

// reach waits until the node can answer as of a height. Where a node picks the
// height and the caller does not, it must be one that this node knows to be certified.
func (t *term) reach(ctx context.Context, q *protocol.Query, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	reached := t.books.height
	if q.Kind == protocol.QueryUpdate {
		reached = t.books.certified
	}
	if t.books.await(ctx, reached, height) != nil || t.store.History.Await(ctx, height) != nil {
		return unavailable("this node has not reached height %d yet; try another", height)
	}
	return nil
}

// readerOf refuses a query that is not of the present or that its key may not ask, or says whom to charge for it.
func (t *term) readerOf(q *protocol.Query) (reader ledger.Holder, err error) {
	t.books.look(func(l *ledger.Ledger) {
		// The ledger's time stands still while there is no quorum, and the caller's does not.
		if q.Time > max(l.Time(), protocol.TimeOf(time.Now())).Add(protocol.QueryLifetime) {
			err = protocol.Errorf(protocol.StaleHeight, "this query is dated ahead; ask again with the ledger's present time")
		} else {
			reader, err = l.MayRead(q)
		}
	})
	return reader, err
}

// handIn has those hand-ins ordered that could confirm something. It tells nothing of their
// verdicts: the update shows which are paid, and the device submits any others by themselves.
func (t *term) handIn(ctx context.Context, reader ledger.Holder, commands [][]byte) error {
	if len(commands) == 0 {
		return nil
	}
	if err := t.quorumInReach(); err != nil {
		return err
	}
	if t.gate.load.Fullness() > overfull {
		return errBusy
	}
	var tickets []*ticket
	for _, raw := range commands {
		if !t.isMissing(raw) {
			continue
		}
		if ticket, isNew, err := t.admit(ctx, raw, &reader); err == nil {
			if tickets = append(tickets, ticket); isNew {
				t.order(ticket)
			}
		}
	}
	for _, ticket := range tickets {
		if err := t.see(ctx, ticket, false); err != nil {
			return err
		}
	}
	return nil
}

// isMissing reports whether a command is a hand-in beyond its payer's tip. It checks no signature.
func (t *term) isMissing(raw []byte) (missing bool) {
	if m, err := protocol.DecodeCommand(t.roster.Ledger, raw); err == nil && m.HandIn != nil {
		t.books.look(func(l *ledger.Ledger) { missing = l.Lacks(m.HandIn) })
	}
	return missing
}

// A finding is the body of an answer, as of a height.
type finding struct {
	body   []byte
	height uint64
	took   time.Duration
}

// lookUpFor looks a caller's query up in its turn, and charges its account. All
// members together take turns with each peer, whose own members are further on.
func (t *term) lookUpFor(ctx context.Context, reader ledger.Holder, q *protocol.Query) (found finding, err error) {
	gone := t.gate.queue.Do(ctx, throttle.Ordinary, []any{reader, "members"}, func() {
		// The account's earlier queries may have used up its allowance while this one waited.
		if err = t.gate.takeRead(reader, 0); err != nil {
			return
		}
		height := q.Height
		if q.Kind == protocol.QueryUpdate {
			height = max(height, t.books.certified())
		}
		found, err = t.lookUp(ctx, q, height)
		t.gate.readers.Charge(reader, readTimeCost*found.took+readByteCost*time.Duration(len(found.body)), time.Now())
	})
	return found, cmp.Or(gone, err)
}

// lookUp answers a query as of a height.
func (t *term) lookUp(ctx context.Context, q *protocol.Query, height uint64) (found finding, err error) {
	at, view, start := *q, new(protocol.View), time.Now()
	at.Height = height
	if t.books.look(func(l *ledger.Ledger) { err = viewLedger(l, &at, view) }); err == nil {
		err = t.viewHistory(ctx, &at, view)
	}
	if err == nil && q.Named {
		t.books.look(func(l *ledger.Ledger) { err = l.NameParties(&at, view) })
	}
	if err == nil {
		found.body = q.Body(view)
	}
	found.height, found.took = height, time.Since(start)
	return found, err
}

// viewLedger fills in what the ledger knows.
func viewLedger(l *ledger.Ledger, q *protocol.Query, view *protocol.View) (err error) {
	switch q.Kind {
	case protocol.QueryAccount:
		view.Account, err = l.Account(q.Height, q.Account)
	case protocol.QueryAccounts:
		view.Accounts, err = l.Accounts(q)
	case protocol.QueryOverview:
		view.Overview, err = l.Overview(q.Height)
	case protocol.QuerySpends:
		view.Spends, err = l.Spends(q.Height, q.Spends)
	case protocol.QueryUpdate:
		err = l.Update(q, view)
	case protocol.QueryName:
		view.Names, err = l.OwnName(q)
	case protocol.QueryProof:
		view.Proof, err = l.Proof(q.Height, q.Device)
	case protocol.QueryStatement, protocol.QueryJournal:
	default:
		err = protocol.Errorf(protocol.Malformed, "this node does not know that kind of query")
	}
	return err
}

// viewHistory fills in what only the store knows.
func (n *Node) viewHistory(ctx context.Context, q *protocol.Query, view *protocol.View) (err error) {
	switch q.Kind {
	case protocol.QueryStatement:
		view.Statement, err = n.store.History.Statement(ctx, q)
	case protocol.QueryJournal:
		view.Journal, err = n.store.History.Journal(ctx, q)
	case protocol.QueryProof:
		view.Proof.Commands, err = n.evidence(ctx, view.Proof)
	case protocol.QuerySpends:
		err = n.store.History.Tell(ctx, q, view.Spends)
	case protocol.QueryUpdate:
		if err = n.store.History.Tell(ctx, q, view.Spends); err == nil && q.Limit > 0 {
			view.Statement, err = n.store.History.Statement(ctx, q)
		}
	}
	return err
}

// Certificate returns the node's highest certificate, encoded.
func (n *Node) Certificate() ([]byte, error) {
	t, err := n.serving()
	if err != nil {
		return nil, err
	}
	if certificate := t.store.LatestCertificate(); certificate != nil {
		return certificate.Encode(), nil
	}
	return nil, nil
}
