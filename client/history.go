package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// NewestLines is how many lines of the statement a History keeps out of its pages, at least.
const NewestLines = 200

// A History is what a device remembers of its account: its last view, the whole statement, and the attested
// names in it. All of it can be fetched again. Tabs or processes may each have a History over the same lists.
type History struct {
	list      func(name string) device.Storage
	heard     *storage.Value[Heard]
	statement *storage.Value[statement]
	names     *storage.Map // by nameKey or cardKey
}

// OpenHistory returns the history in some lists. list returns a handle on the one with a name.
func OpenHistory(list func(name string) device.Storage) *History {
	return &History{list, storage.NewValue[Heard](list("account")), storage.NewValue[statement](list("statement")), storage.NewMap(list("names"))}
}

// Heard is the account as of the last sync.
type Heard struct {
	Account *protocol.AccountView `json:"account,omitzero"` // nil until it has been read
	Stopped protocol.Code         `json:"stopped,omitzero"` // why it got no refill, if the member must do something about that
	// Balance is the newest that is known. It counts the device's own log up to the entry Tip.
	Balance protocol.Amount `json:"balance"`
	Tip     uint64          `json:"tip"`
	// Takes and Refunds are as in device.Role. They are copies of what the device keeps.
	Takes   device.Turn `json:"takes,omitzero"`
	Refunds device.Turn `json:"refunds,omitzero"`
	// Of is the device that heard it. A member may move a history into another's folder.
	Of protocol.DeviceID `json:"of,omitzero"`
}

// A statement has only the newest lines in it. The rest are in pages of their own, so
// that a long history costs nothing until it is searched. Both are newest first.
type statement struct {
	Lines []protocol.Line `json:"lines"`
	Older []page          `json:"older,omitzero"`
	Pages int             `json:"pages,omitzero"` // how many have been written
	Epoch uint32          `json:"epoch,omitzero"` // a rollback before this epoch has been allowed for
	// Tip is how far the device's own log was confirmed at the last news, and Recorded what that was when there was last no gap.
	Tip      uint64            `json:"tip,omitzero"`
	Recorded uint64            `json:"recorded,omitzero"`
	Of       protocol.DeviceID `json:"of,omitzero"` // whose log that is
	// Behind, if not 0, says that the newest lines may be missing, until the news is read as of that certified time.
	Behind protocol.Time `json:"behind,omitzero"`
}

// A page refers to stored older lines, or else to a gap where some are missing.
type page struct {
	Number int   `json:"number,omitzero"`
	Latest int64 `json:"latest,omitzero"` // the latest date of its lines, by their payers or the ledger
	Made   int64 `json:"made,omitzero"`   // the latest at which one was made, by its payer's date unless that is long after its confirmation
	Gap    *gap  `json:"gap,omitzero"`
}

// A gap is left when more has happened than a sync's news holds. It covers the lines
// above the height Since and up to Top, except for the newest Known of them.
type gap struct {
	Since  uint64 `json:"since"`
	Top    uint64 `json:"top"`
	Known  int    `json:"known"`
	Cursor []byte `json:"cursor,omitzero"`
}

func (s statement) height() uint64 {
	if len(s.Lines) == 0 {
		return 0
	}
	return s.Lines[0].Height
}

func (s *statement) firstGap() *gap {
	for _, p := range s.Older {
		if p.Gap != nil {
			return p.Gap
		}
	}
	return nil
}

func (s *statement) record() {
	if s.firstGap() == nil {
		s.Recorded = s.Tip
	}
}

// Refresh is Reconnect for a device with a History. Once the log is confirmed, it keeps what was learnt, even if signal is lost before the end.
func (c *Client) Refresh(ctx context.Context, d *device.Device, h *History, o ReconnectOptions) (Reconnected, error) {
	known, _ := h.statement.Read() // no sync fails for want of it
	self := d.Identity().Device
	anothers := known.Of != 0 && known.Of != self
	if anothers {
		known = statement{Epoch: known.Epoch}
	}
	o.Since, o.Epoch = known.height(), known.Epoch
	o.MaxNews = max(0, cmp.Or(o.MaxNews, NewestLines)) // without lines, a device cannot know what the others have paid
	r, err := c.Reconnect(ctx, d, o)
	if anothers && (len(r.News) > 0 || r.Account != nil && r.MaxNews > 0) { // Until there is news, its lines are better than none.
		err = cmp.Or(err, h.statement.Set(func(s *statement) {
			if s.Of != self {
				*s = statement{Pages: s.Pages, Epoch: s.Epoch, Behind: 1}
			}
		}))
	}
	roster := c.Roster()
	err = cmp.Or(err, h.AllowFor(roster))
	if r.Refilled && (r.Account == nil || r.MaxNews == 0) { // as in a rush. It is noted before the balance, which may count the lines left out.
		err = cmp.Or(err, h.statement.Set(func(s *statement) { s.Behind = max(s.Behind, c.Newest().Time, 1) }))
	}
	if r.Refilled { // names go before their lines, which are never fetched twice
		err = cmp.Or(err, h.keepSync(r, d), h.KeepNames(r.Names, cmp.Or(r.roster, roster)), h.keepNews(r, roster), d.Trim())
	}
	if err == nil && r.Account != nil {
		_ = c.FetchName(ctx, d) // requests work without it, and the next sync tries again
	}
	return r, err
}

// AllowFor starts the statement afresh after an accepted loss: any of its lines may be gone, and their heights used again.
func (h *History) AllowFor(roster *protocol.Roster) error {
	if known, _ := h.statement.Read(); !roster.LossAcceptedSince(known.Epoch) {
		return nil
	}
	return h.statement.Set(func(s *statement) {
		if roster.LossAcceptedSince(s.Epoch) { // or else another tab has been quicker
			*s = statement{Pages: s.Pages, Epoch: roster.Epoch(), Behind: 1}
		}
	})
}

// Heard returns the account as of the last sync.
func (h *History) Heard() (Heard, error) { return h.heard.Read() }

// KeepAccount keeps a view of the account that a device has read between syncs.
func (h *History) KeepAccount(view *protocol.AccountView, d *device.Device) error {
	return h.keepView(view, d, func(*Heard) {})
}

func (h *History) keepSync(r Reconnected, d *device.Device) error {
	return h.keepView(r.Account, d, func(heard *Heard) {
		if heard.Stopped = r.Synced.Refusal; !slices.Contains([]protocol.Code{protocol.Paused, protocol.Suspended, protocol.Barred, protocol.NewerVersion}, heard.Stopped) {
			heard.Stopped = protocol.OK
		}
		// While receipts wait, the balance may count some that would still be shown as arriving.
		if r.Synced.Balance != nil && r.Synced.Waiting == 0 {
			heard.Balance, heard.Tip = *r.Synced.Balance, r.Synced.Confirmed
		}
	})
}

// keepView makes a change, and keeps a view with it unless that is nil or another tab has kept a newer one. After a rollback,
// the newer one may have the lower height. The device dates its turns first, so that it never acts on a date that only the history has.
func (h *History) keepView(view *protocol.AccountView, d *device.Device, change func(*Heard)) error {
	if view == nil {
		return h.heard.Set(change)
	}
	self := d.Identity().Device
	own, _ := DeviceIn(view, self)
	takes, refunds, err := d.KeepTurns(view)
	if err != nil { // It is as if the view had not come.
		return cmp.Or(err, h.heard.Set(change))
	}
	return h.heard.Set(func(heard *Heard) {
		if heard.Of != self {
			*heard = Heard{Of: self}
		}
		change(heard)
		if old := heard.Account; old == nil || old.Height <= view.Height || old.Time < view.Time {
			heard.Account, heard.Balance, heard.Tip = view, view.Balance, own.Tip
			heard.Takes, heard.Refunds = takes, refunds
		}
	})
}

// Role implements device.History. A device that has not read its account has none.
func (h *History) Role() device.Role {
	heard, _ := h.Heard()
	role := device.Role{Of: heard.Of, Takes: heard.Takes, Refunds: heard.Refunds}
	if heard.Account != nil {
		for _, d := range heard.Account.Devices {
			if d.ReceiveOnly {
				role.ReceiveOnly = append(role.ReceiveOnly, d.Device)
			}
		}
	}
	return role
}

// KnownNames are the attested names that a History has. The caller must not change them.
type KnownNames map[string]string

// Of returns an account's name, or "". The roster is the newest that is known.
func (n KnownNames) Of(account protocol.AccountID, roster *protocol.Roster) string {
	return n.in(account, roster, roster.Epoch())
}

func (n KnownNames) in(account protocol.AccountID, roster *protocol.Roster, epoch uint32) string {
	return cmp.Or(n[nameKey(account, roster, epoch)], n[cardKey(account, epoch)])
}

// Unchanged reports whether a number is known to belong to the member who had it in an epoch, as far as names can show.
func (n KnownNames) Unchanged(account protocol.AccountID, roster *protocol.Roster, since uint32) bool {
	name := n.Of(account, roster)
	return !roster.LossAcceptedSince(since) || name != "" && name == n.in(account, roster, since)
}

// nameKey is the key of a name that was attested in an epoch. It changes with each accepted loss, after which the number may be another member's.
func nameKey(account protocol.AccountID, roster *protocol.Roster, epoch uint32) string {
	return account.String() + strings.Repeat("'", int(roster.LossesBefore(epoch)))
}

func cardKey(account protocol.AccountID, epoch uint32) string {
	return fmt.Sprintf("%s@%d", account, epoch)
}

// Names returns the attested names.
func (h *History) Names() (KnownNames, error) { return h.names.Read() }

// KeepCardName keeps the name on a card of the newest epoch that is known, unless the account has one. It lasts only as long as
// that epoch is the newest, since the committee may have retired already, and three of its keys can sign any name.
func (h *History) KeepCardName(account protocol.AccountID, name string, roster *protocol.Roster) error {
	if names, err := h.Names(); err != nil || name == "" || names.Of(account, roster) != "" {
		return err
	}
	return h.names.Set(map[string]string{cardKey(account, roster.Epoch()): name})
}

// KeepNames must be given only what the committee has attested, and a roster that knows of no loss since then.
func (h *History) KeepNames(names protocol.Names, roster *protocol.Roster) error {
	entries := map[string]string{}
	for account, name := range names {
		if name != "" {
			entries[nameKey(account, roster, roster.Epoch())] = name
		}
	}
	return h.names.Set(entries)
}

// Pages yields the newest lines, and then each older page that has a line as late as since, in Unix seconds.
func (h *History) Pages(since int64) iter.Seq2[[]protocol.Line, error] {
	return h.PagesIf(asLateAs(since))
}

// A PageTest says whether to read a page, from two times in Unix seconds: when the last of its lines was made, and the latest date that any has.
// Pages are in the order of confirmation, so a payment that was made later may be on an older one.
type PageTest func(made, latest int64) bool

func asLateAs(since int64) PageTest { return func(_, latest int64) bool { return latest >= since } }

// PagesIf yields the newest lines, and then each older page that passes a test when its turn comes.
func (h *History) PagesIf(wanted PageTest) iter.Seq2[[]protocol.Line, error] {
	return func(yield func([]protocol.Line, error) bool) {
		if s, err := h.statement.Read(); yield(s.Lines, err) {
			h.older(s, wanted, yield)
		}
	}
}

// older yields the older pages of a statement, and reports whether none was lost.
func (h *History) older(s statement, wanted PageTest, yield func([]protocol.Line, error) bool) bool {
	for _, p := range s.Older {
		if p.Gap != nil || !wanted(p.Made, p.Latest) {
			continue
		}
		lines, err := h.page(p.Number).Read()
		if errors.Is(err, device.ErrCorrupt) || err == nil && len(lines) == 0 {
			// The page is lost, so all but the newest lines become a gap.
			yield(nil, h.statement.Set(func(s *statement) {
				s.Older, s.Recorded = []page{{Gap: &gap{Top: s.height(), Known: len(s.Lines)}}}, 0
			}))
			return false
		}
		if !yield(lines, err) {
			return false
		}
	}
	return true
}

// Find implements device.History, with one page in memory at a time. It leaves out what cannot be read, and then vouches for nothing.
func (h *History) Find(since int64, keep func(*protocol.Line) bool) device.Found {
	s, err := h.statement.Read()
	found := device.Found{Epoch: s.Epoch, Of: s.Of}
	sift := func(lines []protocol.Line, err error) bool {
		for i := range lines {
			if keep(&lines[i]) {
				found.Lines = append(found.Lines, lines[i])
			}
		}
		return err == nil
	}
	if sift(s.Lines, err) && h.older(s, asLateAs(since), sift) {
		found.Recorded = s.Recorded
	}
	return found
}

// Lines is Pages as one list. It leaves out what cannot be read.
func (h *History) Lines(since int64) []protocol.Line {
	return h.Find(since, func(*protocol.Line) bool { return true }).Lines
}

func (h *History) page(number int) *storage.Value[[]protocol.Line] {
	return storage.NewValue[[]protocol.Line](h.list(fmt.Sprint("statement-", number)))
}

// writePage returns a list of one page, or of none for no lines. If s is then not saved, the next page takes its number.
func (h *History) writePage(s *statement, lines []protocol.Line) ([]page, error) {
	if len(lines) == 0 {
		return nil, nil
	}
	s.Pages++
	p := page{Number: s.Pages}
	for _, line := range lines {
		p.Latest = max(p.Latest, line.Time, line.Confirmed.Std().Unix())
		made := line.Time // a block's time may be stale, so this may well be a little later
		if made > line.Confirmed.Add(device.ShowWithin).Std().Unix() {
			made = line.Confirmed.Std().Unix()
		}
		p.Made = max(p.Made, made)
	}
	return []page{p}, h.page(p.Number).Set(func(kept *[]protocol.Line) { *kept = lines })
}

// keepNews adds the newest lines above the height asked, of which there may be more than the sync brought.
func (h *History) keepNews(r Reconnected, roster *protocol.Roster) error {
	own, read := DeviceIn(r.Account, r.Synced.Device)
	if known, _ := h.statement.Read(); len(r.News) == 0 && (!read || r.MaxNews == 0 || own.Tip <= known.Tip && known.Behind == 0) {
		return nil
	}
	return h.statement.Edit(func(s *statement) (err error) {
		since := s.height() // it is higher if another tab has been quicker, and lower if the list has been lost
		news := slices.DeleteFunc(slices.Clone(r.News), func(line protocol.Line) bool { return line.Height <= since })
		short := len(news) == r.MaxNews || since < r.since
		if short && len(news) == 0 || roster.Epoch() < s.Epoch || roster.LossAcceptedSince(s.Epoch) {
			if since < r.since {
				s.Behind = max(s.Behind, 1)
			}
			return nil // the next sync asks for it all
		}
		if s.Lines = append(news, s.Lines...); short || len(s.Lines) >= 2*NewestLines {
			keep, missing, older := NewestLines, []page(nil), []page(nil)
			if short {
				keep, missing = len(news), []page{{Gap: &gap{Since: since, Top: s.height(), Known: len(news)}}}
			}
			older, err = h.writePage(s, s.Lines[keep:])
			s.Lines, s.Older = s.Lines[:keep], slices.Concat(missing, older, s.Older)
		}
		if read && r.Account.Time >= s.Behind {
			s.Behind = 0
		}
		s.Tip, s.Of = max(s.Tip, own.Tip), cmp.Or(s.Of, r.Synced.Device)
		s.record()
		return err
	})
}

// Lacks reports whether there are older lines still to be fetched, with Fill.
func (h *History) Lacks() bool {
	s, _ := h.statement.Read() // Pages reports the error
	return s.firstGap() != nil
}

// Behind reports whether the newest lines may be missing, because the last sync left out the news or a loss has been accepted since.
// The next sync that reads brings them: see ReconnectOptions.Read.
func (h *History) Behind() bool {
	s, _ := h.statement.Read() // Pages reports the error
	return s.Behind != 0
}

// Fill fetches one page of what a device's history lacks, if it lacks any.
func (c *Client) Fill(ctx context.Context, d *device.Device, h *History) error {
	known, _ := h.statement.Read() // Pages reports the error
	g := known.firstGap()
	if g == nil {
		return nil
	}
	q := protocol.Query{Kind: protocol.QueryStatement, Account: d.Identity().Account, Newest: true, Since: g.Since, Cursor: g.Cursor, Named: true}
	reader := c.ReaderOf(d)
	reader.least = g.Top // an older answer would lack lines of the gap, and yet close it
	height, err := reader.recent(ctx)
	var view *protocol.View
	if q.Height = height; err == nil && !c.Roster().LossAcceptedSince(known.Epoch) {
		view, err = reader.readOn(ctx, &q)
	}
	roster := c.Roster()
	if err != nil || roster.LossAcceptedSince(known.Epoch) {
		return cmp.Or(err, h.AllowFor(roster))
	}
	return cmp.Or(h.KeepNames(view.Names, roster), h.statement.Edit(func(s *statement) error { return h.fill(s, *g, view.Statement) }), d.Trim())
}

// fill puts a page of the statement where a gap was, and keeps what is left of the gap.
func (h *History) fill(s *statement, g gap, fetched *protocol.Statement) error {
	at := slices.IndexFunc(s.Older, func(p page) bool {
		return p.Gap != nil && p.Gap.Since == g.Since && p.Gap.Top == g.Top && slices.Equal(p.Gap.Cursor, g.Cursor)
	})
	if at < 0 {
		return nil // another tab has been quicker
	}
	lines := slices.DeleteFunc(fetched.Entries, func(line protocol.Line) bool { return line.Height > g.Top })
	known := min(g.Known, len(lines))
	pages, err := h.writePage(s, lines[known:])
	if g.Known, g.Cursor = g.Known-known, fetched.Next; len(g.Cursor) > 0 {
		pages = append(pages, page{Gap: &g})
	}
	s.Older = slices.Replace(s.Older, at, at+1, pages...)
	s.record()
	return err
}
