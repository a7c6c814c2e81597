package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A memo is what the ledger keeps for a device, and never reads. Few devices have one, so it is not in their rows.
type memo struct {
	protocol.MemoMark
	by   protocol.DeviceID // so that two devices which make the same change cannot both think it theirs
	body string
}

func (m *memo) walk(c *codec.Codec) {
	codec.Signed(c, &m.Number)
	codec.Signed(c, &m.by)
	if walkText(&m.body, c); c.Reading() {
		m.Hash = protocol.MemoHash([]byte(m.body))
	}
}

func (s *state) memoOf(id protocol.DeviceID) memo {
	if id >= s.memos.len {
		return memo{}
	}
	return *s.memos.at(id)
}

// judgeMemo gives the verdict on a memo, and whether it replaces the one that stands. It changes nothing.
func (l *Ledger) judgeMemo(c *protocol.Memo) (code protocol.Code, replaces bool) {
	d, stands := l.devices.at(c.Device), l.memoOf(c.Of)
	switch {
	case d.standingRefusal() != protocol.OK:
		return d.standingRefusal(), false
	case c.Of != c.Device && !(l.hasDevice(c.Of) && l.devices.at(c.Of).account == d.account && l.devices.at(c.Of).lost):
		return protocol.NotAllowed, false
	case c.Number == stands.Number+1:
		return protocol.OK, true
	case c.Number == stands.Number && c.Device == stands.by && string(c.Body) == stands.body:
		return protocol.OK, false
	}
	return protocol.StaleRequest, false
}

func (l *Ledger) keepMemo(c *protocol.Memo) (code protocol.Code, changed bool) {
	if code, changed = l.judgeMemo(c); changed {
		l.memos.skipTo(c.Of + 1)
		*l.past.memos.edit(&l.memos, c.Of) = memo{protocol.MemoMark{Number: c.Number, Hash: protocol.MemoHash(c.Body)}, c.Device, string(c.Body)}
	}
	return code, changed
}

func (b *lookBack) memo(id protocol.DeviceID) memo {
	if id >= b.memos.len {
		return memo{}
	}
	return *b.ledger.past.memos.at(&b.memos, id, b.then.memos, nil)
}

// Memos answers a QueryMemos.
func (l *Ledger) Memos(q *protocol.Query) (memos []protocol.MemoView, _ error) {
	if l.Rules() < 4 {
		return nil, protocol.ErrNewer
	}
	b, err := l.lookBack(q.Height)
	if err != nil {
		return nil, err
	} else if q.Account >= b.accounts.len {
		return nil, protocol.UnknownAccount.Err()
	}
	for id := b.account(q.Account).newest; id != 0; id = b.device(id).older {
		if m := b.memo(id); m.body != "" {
			memos = append(memos, protocol.MemoView{Device: id, Number: m.Number, Body: []byte(m.body)})
		}
	}
	slices.Reverse(memos)
	return memos, nil
}
