package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"iter"
	"slices"
	"sync/atomic"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A Reader reads the ledger with one key: a device's, a recovery key or a
// steward's. It asks one node, and believes what f+1 have signed, as of a recent height.
type Reader struct {
	client   *Client
	key      ed25519.PrivateKey
	node     *int           // if set, this node's word alone is taken
	device   *device.Device // if set, no answer is older than what it has seen
	least    protocol.Stamp // no answer is below this height, unless a loss has been accepted since
	free     bool           // any recent height will do, so a stale one is not asked for again
	moving   bool           // a height that is too old is given up for a higher one
	enrolled bool           // the key is a device's
	came     *atomic.Int32  // if set, it is told how many bytes an answer took on its way
	early    *early         // if set, one node's answer is already on its way
}

// Reader returns a reader that signs its queries with key.
func (c *Client) Reader(key ed25519.PrivateKey) Reader { return Reader{client: c, key: key} }

// ReaderOf returns a reader for a device. Its answers are never older than what the device has seen confirmed, whichever nodes are in reach.
func (c *Client) ReaderOf(d *device.Device) Reader {
	_ = c.learn(d.Roster().HandoversSince(0)...)
	return Reader{client: c, key: d.Identity().Key, device: d, enrolled: true}
}

// recent picks the height for a read.
func (r Reader) recent(ctx context.Context) (uint64, error) {
	if _, err := r.client.Recent(ctx); err != nil {
		return 0, err
	}
	return r.highest()
}

// highest returns the highest height that the reader knows of.
func (r Reader) highest() (uint64, error) {
	newest := r.client.Newest().Height
	if r.client.Roster().OnPath(r.least) {
		newest = max(newest, r.least.Height)
	}
	if r.device == nil {
		return newest, nil
	}
	seen, err := r.device.Height(r.client.Roster())
	return max(newest, seen), err
}

// From returns a reader that takes one node's word, to compare it with others'.
func (r Reader) From(node int) Reader {
	r.node = &node
	return r
}

// Read answers any query. If it names no height, Read picks a recent one.
func (r Reader) Read(ctx context.Context, q protocol.Query) (*protocol.View, error) {
	if q.Height != 0 {
		return r.readAt(ctx, q)
	}
	return r.readOn(ctx, &q)
}

// readOn reads at q's height for as long as nodes can answer there, and
// otherwise moves q to a recent one.
func (r Reader) readOn(ctx context.Context, q *protocol.Query) (_ *protocol.View, err error) {
	if r.free = q.Height == 0; r.free {
		if q.Height, err = r.recent(ctx); err != nil {
			return nil, err
		}
	}
	return r.moveOn(ctx, q, Reader.readAt)
}

// moveOn tries q at higher heights until one is not too old.
func (r Reader) moveOn(ctx context.Context, q *protocol.Query, try func(Reader, context.Context, protocol.Query) (*protocol.View, error)) (_ *protocol.View, err error) {
	r.moving = true
	for chase := r.client.chase(); err == nil; r.free = true {
		old := r.client.Newest()
		view, refusal := try(r, ctx, *q)
		if r.predatesKey(view, refusal) {
			old.Height = q.Height
		} else if protocol.CodeOf(refusal) == protocol.StaleHeight {
			old.Height = min(old.Height, q.Height) // a device may know of a height, and lack its time
		} else {
			return view, refusal
		}
		// An honest node is further on, unless this is one node's word.
		moved := false
		if err = chase.until(ctx, func(newest protocol.Outcome, waited bool) bool {
			moved = newest.Height > old.Height || newest.Epoch > old.Epoch
			return moved || waited && r.node != nil
		}); err != nil {
			break
		} else if !moved {
			return nil, refusal
		}
		q.Height, err = r.highest()
	}
	return nil, err
}

// predatesKey reports whether an answer is from before the reader's key was on the account. Nodes let
// a member's key read only if it is on the account now, so one that denies the account, or the key, is just too old.
func (r Reader) predatesKey(view *protocol.View, err error) bool {
	key := protocol.PublicKeyOf(r.key)
	if r.node != nil || r.client.Roster().Committee().IsSteward(key) {
		return false
	} else if err != nil {
		return protocol.CodeOf(err) == protocol.UnknownAccount
	}
	return r.enrolled && view.Account != nil &&
		!slices.ContainsFunc(view.Account.Devices, func(d protocol.DeviceView) bool { return d.Key == key })
}

func (r Reader) readAt(ctx context.Context, q protocol.Query) (*protocol.View, error) {
	roster := r.client.Roster() // of before the read, in case a loss is accepted meanwhile
	answer, err := read(ctx, r, q, (*protocol.Roster).VerifyAnswer)
	if err != nil {
		return nil, err
	}
	if r.device != nil && r.node == nil && r.device.Learn(roster) == nil {
		_ = r.device.Saw(roster.Stamp(q.Height)) // a full disk must not hide the answer
	}
	return answer.View()
}

// update is as of q's height, or a higher one if that is too old.
func (r Reader) update(ctx context.Context, q protocol.Query) (u witnessed, err error) {
	r.free, r.least = true, r.client.Roster().Stamp(q.Height)
	_, err = r.moveOn(ctx, &q, func(r Reader, ctx context.Context, q protocol.Query) (_ *protocol.View, err error) {
		u, err = read(ctx, r, q, func(roster *protocol.Roster, q *protocol.Query, raw []byte) (witnessed, error) {
			update, err := roster.VerifyUpdate(q, raw)
			return witnessed{Update: update, witness: protocol.NewWitness(q, raw)}, err
		})
		return nil, err
	})
	return u, err
}

// A verifier checks the encoded answer to a query, and decodes it.
type verifier[T any] = func(*protocol.Roster, *protocol.Query, []byte) (T, error)

// read returns the first answer that verifies. If the query has expired, it learns the ledger's time and asks again.
func read[T any](ctx context.Context, r Reader, q protocol.Query, verify verifier[T]) (answer T, err error) {
	c := r.client
	q.Key, q.Alone = protocol.PublicKeyOf(r.key), r.node != nil
	if q.LongTexts = q.Kind.HasTexts() && c.Roster().Committee().Rules >= 2; q.Kind.HasLines() {
		q.Only = cmp.Or(q.Only, protocol.OrDeflated)
	}
	verify = inflating(r, verify)
	call := func(ctx context.Context, node protocol.Node) (answer T, _ string, err error) {
		q := q
		q.Node, q.Time = node.Key, c.ledgerTime()
		salt(&q, c.Roster())
		var room *Room
		raw, err := r.readFrom(transport.WithRoom(ctx, &room), node, &q)
		if err == nil {
			if answer, err = verify(c.Roster(), &q, raw); err != nil {
				err = lieUnlessNewer(err)
			} else if u, isUpdate := any(&answer).(*witnessed); isUpdate && room != nil {
				u.room, room.From = room, node
			}
		}
		// The committee may have changed since the sync, and only a status would say so.
		if err == errLie || protocol.CodeOf(err) == protocol.Unavailable {
			status, _ := c.transport.Status(ctx, node, c.Roster().Epoch())
			err = cmp.Or(c.learnEncoded(status.Handovers), err)
		} else if word := (reply[T]{err: err}); r.node == nil && word.refusal() != nil && word.counts() && takesQuorum(word.refusal().Code) && !(r.free && r.predatesKey(nil, err)) {
			// A node that has gone on to the next committee must not make up a quorum of the last. A refusal that only sends the reader to a higher height needs no such care.
			status, unheard := c.transport.Status(ctx, node, c.Roster().Epoch())
			err = cmp.Or(c.learnEncoded(status.Handovers), unheard, err)
		}
		return answer, "", err
	}
	for chase := c.chase(); ; {
		began, question := c.ledgerTime(), question[T]{call: call, size: len(q.Encode(protocol.Hash{})), work: readAllowance, proven: true, bulky: isBulky(q.Kind), begun: r.early}
		if r.node != nil {
			answer, err = askOne(ctx, c, *r.node, question)
		} else {
			answer, err = ask(ctx, c, question)
		}
		if err == nil {
			progressed(ctx)
		}
		if protocol.CodeOf(err) != protocol.StaleHeight || r.free {
			return answer, err
		}
		expired := false
		if unheard := chase.until(ctx, func(newest protocol.Outcome, waited bool) bool {
			expired = newest.Time > began.Add(protocol.QueryLifetime/2)
			return expired || newest.Height > q.Height && (waited || r.moving) || waited && r.node != nil
		}); unheard != nil || !expired {
			return answer, cmp.Or(unheard, err) // it is the height that is too old
		}
	}
}

// salt lets the nodes sign an update in a batch, once they all know how.
func salt(q *protocol.Query, roster *protocol.Roster) {
	if q.Kind == protocol.QueryUpdate && !q.Alone && roster.Committee().Rules >= 4 {
		rand.Read(q.Salt[:])
	}
}

// inflating has verify see an answer as nodes have signed it.
func inflating[T any](r Reader, verify verifier[T]) verifier[T] {
	return func(roster *protocol.Roster, q *protocol.Query, raw []byte) (answer T, err error) {
		signed := raw
		if q.MayDeflate() {
			if signed, err = protocol.Inflate(raw); err != nil {
				return answer, err
			}
		}
		if answer, err = verify(roster, q, signed); err == nil && r.came != nil {
			r.came.Store(int32(len(raw)))
		}
		return answer, err
	}
}

// askOne asks one node, and waits for it while it is busy or behind.
func askOne[T any](ctx context.Context, c *Client, node int, q question[T]) (none T, _ error) {
	nodes := c.Roster().Committee().Nodes
	if node < 0 || node >= len(nodes) {
		return none, protocol.Errorf(protocol.Malformed, "there is no node %d; the committee has nodes 0 to %d", node, len(nodes)-1)
	}
	answer, err := askAmong(ctx, c, q, &protocol.Committee{Nodes: nodes[node:][:1]}, func() bool { return true })
	if protocol.CodeOf(err) == protocol.Unavailable && err != ErrResize {
		refusal := protocol.Errorf(protocol.Unavailable, "node %d did not answer; try again later, or ask another", node)
		err = undecidedError{refusal: refusal, cause: ctx.Err()}
	}
	return answer, err
}

var errMisfit = protocol.Errorf(protocol.Malformed, "the answer does not fit the query")

// field reads, and picks out the part of the view that answers the query.
func field[T any](ctx context.Context, r Reader, q *protocol.Query, pick func(*protocol.View) *T) (*T, error) {
	view, err := r.readOn(ctx, q)
	if err != nil {
		return nil, err
	}
	if part := pick(view); part != nil {
		return part, nil
	}
	return nil, errMisfit
}

// Account returns an account's balance, escrow and devices.
func (r Reader) Account(ctx context.Context, account protocol.AccountID) (*protocol.AccountView, error) {
	q := protocol.Query{Kind: protocol.QueryAccount, Account: account}
	return field(ctx, r, &q, func(v *protocol.View) *protocol.AccountView { return v.Account })
}

// Rules returns the version of the rules, as of the reader's last answer.
func (r Reader) Rules() int { return r.client.Roster().Committee().Rules }

// Overview returns the whole ledger's totals. It is for stewards.
func (r Reader) Overview(ctx context.Context) (*protocol.Overview, error) {
	q := protocol.Query{Kind: protocol.QueryOverview}
	return field(ctx, r, &q, func(v *protocol.View) *protocol.Overview { return v.Overview })
}

// Inbox returns all the pages of the stewards' inbox as one.
func (r Reader) Inbox(ctx context.Context) (*protocol.Inbox, error) {
	var earlier []protocol.Note
	for q := (protocol.Query{Kind: protocol.QueryInbox}); ; q.Since = earlier[len(earlier)-1].Number {
		page, err := field(ctx, r, &q, func(v *protocol.View) *protocol.Inbox { return v.Inbox })
		if err != nil {
			return nil, err
		}
		if earlier = append(earlier, page.Notes...); !page.More || len(page.Notes) == 0 {
			page.Notes = earlier
			return page, nil
		}
	}
}

// Proof returns why a device was barred. It is for stewards.
func (r Reader) Proof(ctx context.Context, device protocol.DeviceID) (*protocol.Proof, error) {
	q := protocol.Query{Kind: protocol.QueryProof, Device: device}
	return field(ctx, r, &q, func(v *protocol.View) *protocol.Proof { return v.Proof })
}

// Statement yields an account's history, fetching pages as they are needed. Of
// q it uses Account, and if they are set Newest, Limit (the most in a page) and Cursor.
func (r Reader) Statement(ctx context.Context, q protocol.Query) iter.Seq2[protocol.Line, error] {
	return paged(q, func(q *protocol.Query) ([]protocol.Line, bool, error) {
		view, err := r.page(ctx, q)
		if err != nil {
			return nil, false, err
		}
		q.Cursor = view.Statement.Next
		return view.Statement.Entries, len(q.Cursor) > 0, nil
	})
}

// Accounts yields accounts in order, for a steward. Of q it uses, if they are
// set, Account (the first), Search, Only and Limit (a page's size).
func (r Reader) Accounts(ctx context.Context, q protocol.Query) iter.Seq2[protocol.AccountView, error] {
	return paged(q, func(q *protocol.Query) ([]protocol.AccountView, bool, error) {
		q.Kind = protocol.QueryAccounts
		page, err := field(ctx, r, q, func(v *protocol.View) *protocol.AccountsPage { return v.Accounts })
		if err != nil {
			return nil, false, err
		}
		q.Account = page.Next
		return page.Accounts, page.Next != 0, nil
	})
}

// Report joins the pages of a report, for a steward, and calls progressed for each. Of q it uses Report, and
// if they are set Sort, Limit, Names and Accounts. The pages are of one height, unless the ledger moves too far on meanwhile.
func (r Reader) Report(ctx context.Context, q protocol.Query, progressed func()) (protocol.Report, error) {
	all := protocol.Report{Rows: []protocol.ReportRow{}}
	for q.Kind = protocol.QueryReport; ; {
		page, err := field(ctx, r, &q, func(v *protocol.View) *protocol.Report { return v.Report })
		if err != nil {
			return protocol.Report{}, err
		}
		progressed()
		all.Rows, all.Months = append(all.Rows, page.Rows...), page.Months
		all.Count, all.Total = all.Count+page.Count, all.Total+page.Total
		if q.Account = page.Next; page.Next == 0 {
			return all, nil
		}
	}
}

// Journal yields every posting up to a height, in the ledger's order. It is for stewards.
func (r Reader) Journal(ctx context.Context, height uint64) iter.Seq2[protocol.Posting, error] {
	first := protocol.Query{Kind: protocol.QueryJournal, Height: height}
	return paged(first, func(q *protocol.Query) (postings []protocol.Posting, more bool, err error) {
		page, err := field(ctx, r, q, func(v *protocol.View) *protocol.Journal { return v.Journal })
		if err != nil {
			return nil, false, err
		}
		for posting, err := range page.All() {
			if err != nil {
				return nil, false, err
			}
			postings = append(postings, posting)
		}
		q.Cursor = page.Next
		return postings, len(page.Next) > 0, nil
	})
}

// A Signed is an answer that can be shown to others, with what they need to check it besides the question.
type Signed struct {
	Node   protocol.PublicKey `json:"node"`
	Key    protocol.PublicKey `json:"key"`
	Time   protocol.Time      `json:"time"`
	Answer []byte             `json:"answer"`
}

// ReadSigned answers a query at exactly its height, and keeps the signatures.
func (r Reader) ReadSigned(ctx context.Context, q protocol.Query) (Signed, error) {
	return read(ctx, r, q, func(roster *protocol.Roster, q *protocol.Query, raw []byte) (Signed, error) {
		_, err := roster.VerifyAnswer(q, raw)
		return Signed{q.Node, q.Key, q.Time, raw}, err
	})
}

// View returns the answer, if f+1 nodes of a roster's newest committee signed it for q.
func (s Signed) View(roster *protocol.Roster, q protocol.Query) (*protocol.View, error) {
	q.Node, q.Key, q.Time = s.Node, s.Key, s.Time
	answer, err := roster.VerifyAnswer(&q, s.Answer)
	if err != nil {
		return nil, err
	}
	return answer.View()
}

// paged yields the items of each page. fetch moves the query on to the next.
func paged[T any](first protocol.Query, fetch func(*protocol.Query) (items []T, more bool, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for q := first; ; {
			items, more, err := fetch(&q)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if !more {
				return
			}
		}
	}
}
