package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// BadCursor refuses a Bookmark that is garbled, is another account's, is from a reader who is shown other lines, or may be of history that was lost.
const BadCursor protocol.Code = "bad_cursor"

// A Bookmark is the place in an account's statement just after some line. It holds at every node and for ever, unless a loss is accepted.
// The zero Bookmark is the start of any statement.
type Bookmark struct {
	account       protocol.AccountID
	epoch         uint32 // in which it was made
	height, lines uint64 // It is after so many lines of that height.
	// mark is a digest of those lines, since a till for staff is shown fewer than other readers are. Bookmarks from version 2 have none.
	mark uint32
	// Balance is zero unless a reader that keeps a running balance has set it, and is dropped when the bookmark moves on.
	Balance LineBalance
}

// A LineBalance is an account's balance just after a line, and when that line was confirmed.
type LineBalance struct {
	Amount    protocol.Amount
	Confirmed protocol.Time
}

// pass moves a bookmark past the next line.
func (b *Bookmark) pass(line protocol.Line) {
	if line.Height != b.height {
		b.height, b.lines, b.mark = line.Height, 0, 0
	}
	digest := protocol.HashOf(fmt.Appendf(nil, "%d %d %d %d %d %d", b.mark, line.From, line.To, line.Amount, line.Device, line.Seq))
	b.lines, b.mark = b.lines+1, max(1, binary.BigEndian.Uint32(digest[:]))
}

// String ends in check digits, since a bookmark that was cut short or mistyped would skip or repeat lines without a word.
func (b Bookmark) String() string {
	text := fmt.Sprintf("%d-%d-%d-%d", uint32(b.account), b.epoch, b.height, b.lines)
	if b.Balance.Confirmed != 0 {
		text += fmt.Sprintf("-%d-%d-%d", b.mark, int64(b.Balance.Confirmed), int64(b.Balance.Amount))
	} else if b.mark != 0 {
		text += fmt.Sprintf("-%d", b.mark)
	}
	return fmt.Sprintf("%s-%.4s", text, protocol.HashOf([]byte(text)))
}

// ParseBookmark undoes String. An empty text is the start.
func ParseBookmark(text string) (b Bookmark, _ error) {
	numbers := text[:max(0, strings.LastIndex(text, "-"))]
	_, _ = fmt.Sscanf(numbers, "%d-%d-%d-%d-%d-%d-%d", (*uint32)(&b.account), &b.epoch, &b.height, &b.lines, &b.mark,
		(*int64)(&b.Balance.Confirmed), (*int64)(&b.Balance.Amount)) // what it cannot read differs below
	if text != "" && text != b.String() {
		return b, protocol.Errorf(BadCursor, "%.60q is not a cursor; give the one that the last statement ended with", text)
	}
	return b, nil
}

// An Extract is a part of an account's statement. It goes by when lines were confirmed, which no payer
// can choose, so the extract of a period that has ended never changes.
type Extract struct {
	Account     protocol.AccountID
	From, Until protocol.Time // Until is not included, and 0 means no end
	Limit       int           // 0 means all
	Newest      bool          // first
	Through     uint64        // the last height to include, or 0 for a recent one
	// After is where to start, and moves on with each line that is yielded. It is not for Newest.
	After Bookmark
}

// Extract yields the lines of an extract, fetching pages as they are needed. If its period has only just ended, it first waits as AwaitClose does.
func (r Reader) Extract(ctx context.Context, x *Extract) iter.Seq2[protocol.Line, error] {
	return r.NamedExtract(ctx, x, nil)
}

// NamedExtract is Extract. Unless names is nil, it keeps there the names that came with the page of the line being yielded.
func (r Reader) NamedExtract(ctx context.Context, x *Extract, names *protocol.Names) iter.Seq2[protocol.Line, error] {
	return func(yield func(protocol.Line, error) bool) {
		if err := r.client.AwaitClose(ctx, x.Until); err != nil {
			yield(protocol.Line{}, err)
			return
		}
		height, err := r.recent(ctx)
		roster, start, count := r.client.Roster(), x.After, 0
		if err == nil {
			err = start.check(x.Account, roster)
		}
		if err == nil {
			err = r.checkCount(ctx, start)
		}
		if err != nil {
			yield(protocol.Line{}, err)
			return
		}
		q := protocol.Query{Account: x.Account, Height: max(height, x.Through), Newest: x.Newest, Limit: min(x.Limit, protocol.MaxPage), Named: names != nil}
		if roster.Committee().Rules >= 4 {
			q.Only = protocol.Packed
		}
		if cursor := x.cursor(); roster.Committee().Rules >= 2 {
			q.Cursor = cursor
		} else if cursor != nil { // Older nodes cannot seek, so all the lines before it must be passed over.
			q.Limit = 0
		}
		if q.Limit > 0 {
			q.Limit = int(min(uint64(q.Limit)+start.lines, protocol.MaxPage))
		}
		at, found := Bookmark{account: x.Account, epoch: roster.Epoch()}, start.mark == 0
		for line, err := range r.namedStatement(ctx, q, names) {
			if err != nil {
				yield(line, err)
				return
			}
			at.pass(line)
			found = found || at.height == start.height && at.mark == start.mark
			early := line.Confirmed < x.From || at.height < start.height || at.height == start.height && at.lines <= start.lines
			late := x.Until != 0 && line.Confirmed >= x.Until || x.Through != 0 && line.Height > x.Through
			if early && x.Newest || late && !x.Newest {
				return
			} else if early || late {
				continue
			} else if !found {
				break
			}
			if x.After, count = at, count+1; !yield(line, nil) || count == x.Limit {
				return
			}
		}
		if !found && max(height, at.height) >= start.height { // Nodes that are behind the bookmark have nothing new yet.
			yield(protocol.Line{}, protocol.Errorf(BadCursor, "that cursor was given to a key that is shown other lines, as a till for staff is, or to such a till under earlier rules; go on with that key, or read the statement again without it"))
		}
	}
}

func (r Reader) namedStatement(ctx context.Context, first protocol.Query, names *protocol.Names) iter.Seq2[protocol.Line, error] {
	return paged(first, func(q *protocol.Query) ([]protocol.Line, bool, error) {
		view, err := r.page(ctx, q)
		if err != nil {
			return nil, false, err
		}
		if q.Cursor = view.Statement.Next; names != nil {
			*names = view.Names
		}
		return view.Statement.Entries, len(q.Cursor) > 0, nil
	})
}

// CapLeft works out from an account's statement how much of a device's cap its confirmed payments have left.
// As in the ledger, those of each four hours count until a day after the last of them.
func (r Reader) CapLeft(ctx context.Context, account *protocol.AccountView, device protocol.DeviceView) (protocol.Amount, error) {
	const day, slot = 24 * time.Hour, 4 * time.Hour
	left, dayAgo, slotCounts := device.Cap, account.Time.Std().Add(-day), false
	oldest := dayAgo.Truncate(slot)
	for line, err := range r.Extract(ctx, &Extract{Account: account.Account, From: protocol.TimeOf(oldest), Newest: true}) {
		if err != nil {
			return 0, err
		} else if line.Kind != protocol.MovedBySpend || line.Device != device.Device {
			continue
		}
		if at := line.Confirmed.Std(); at.After(dayAgo) || slotCounts {
			left, slotCounts = max(0, left-line.Amount), at.Before(oldest.Add(slot))
		}
	}
	return left, nil
}

// checkCount refuses a bookmark that only counts lines, if it is from before version 3 of the rules showed a till for staff fewer.
func (r Reader) checkCount(ctx context.Context, b Bookmark) error {
	roster := r.client.Roster()
	if b.lines == 0 || b.mark != 0 || b.epoch > roster.Epoch() || roster.CommitteeOf(b.epoch).Rules >= 3 || roster.Committee().Rules < 3 {
		return nil
	}
	view, err := r.Account(ctx, b.account)
	if err == nil && view.SalesOnly {
		return protocol.Errorf(BadCursor, "a till for staff is shown fewer lines since version 3 of the rules; read the statement again without that cursor")
	}
	return err
}

func (x *Extract) cursor() []byte {
	switch {
	case x.Newest && x.Until > 0:
		return protocol.CursorAtTime(x.Until)
	case !x.Newest && x.After.height > 0:
		return protocol.CursorAt(x.After.height)
	case !x.Newest && x.From > 0:
		return protocol.CursorAtTime(x.From)
	}
	return nil
}

func (b Bookmark) check(account protocol.AccountID, roster *protocol.Roster) error {
	switch {
	case b == Bookmark{}:
	case b.account != account:
		return protocol.Errorf(BadCursor, "that cursor is of the statement of account %s", b.account)
	case roster.LossAcceptedSince(b.epoch):
		return protocol.Errorf(BadCursor, "the stewards have accepted a loss since that cursor was given, so lines before it may be gone; read the statement again without it")
	}
	return nil
}
