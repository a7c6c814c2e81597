package device

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Every command reads the whole record into memory, so what is seldom needed moves to the shelf: see Shelved.
// It is written there before the record lets go of it, so a device that dies in between has it twice.
// If the shelf cannot be written, it stays in the record until a later try.

// pageBytes is about how much of the shelf is in memory at once.
const pageBytes = 256 << 10

func (d *Device) hasShelf() bool {
	_, ok := d.storage.(Shelved)
	return ok
}

func (d *Device) shelf(name string) Storage { return d.storage.(Shelved).Shelf(name) }

func pageName(page int64) string { return fmt.Sprint("hand-ins-", page) }

// storedKey is a receiptKey as it is stored.
type storedKey struct {
	ID     protocol.SpendID
	Signer protocol.ShortHash
}

func (k *kept) storedKey() storedKey { return storedKey{k.SpendID, k.signer} }

// shelveHandIns moves the hand-ins of paid receipts to the shelf, in whole pages. Only an accepted loss calls for them.
// A page is written over once no receipt names it. So the operation must have dropped no receipt, which the storage would still have.
func (d *Device) shelveHandIns() {
	if !d.hasShelf() || d.inbox.spare < pageBytes {
		return
	}
	var paid []*kept
	taken := map[int64]bool{0: true}
	for _, k := range d.inbox.byID {
		if taken[k.page] = true; k.Progress == Confirmed && len(k.handIn) > 0 {
			paid = append(paid, k)
		}
	}
	// Those that are forgotten together share a page.
	slices.SortFunc(paid, func(a, b *kept) int { return cmp.Or(cmp.Compare(a.until, b.until), compareKept(a, b)) })
	for page := int64(1); d.inbox.spare >= pageBytes; page++ {
		if taken[page] {
			continue
		}
		n, c := 0, codec.Writer(nil)
		for ; len(c.Buffer()) < pageBytes; n++ {
			c.Struct(new(paid[n].storedKey()))
			codec.Blob(c, &paid[n].handIn)
		}
		if err := overwrite(d.shelf(pageName(page)), c.Buffer()); errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
			return
		}
		for _, k := range paid[:n] {
			moved := *k
			moved.handIn, moved.page, moved.NeedsPayer = nil, page, false
			d.keep(&moved)
		}
		paid = paid[n:]
	}
}

func overwrite(list Storage, record []byte) error {
	if _, _, err := list.Lock(); err != nil {
		return err
	}
	defer list.Unlock()
	return list.Replace(record)
}

// fetchHandIn returns a receipt's hand-in, and notes whether it is missing. A page that cannot be read
// must not hold up the other receipts, and is tried again the next time.
func (d *Device) fetchHandIn(key receiptKey) []byte {
	k := d.inbox.byID[key]
	if k == nil {
		return nil
	} else if k.page == 0 {
		return k.handIn
	}
	command := d.readHandIn(k)
	if missing := len(command) == 0; missing != k.NeedsPayer && !k.Progress.settled() {
		noted := *k
		noted.NeedsPayer = missing
		d.keep(&noted)
	}
	return command
}

func (d *Device) readHandIn(k *kept) []byte {
	if !d.hasShelf() {
		return nil
	}
	list := d.shelf(pageName(k.page))
	records, _, err := list.Lock()
	if err != nil {
		return nil
	}
	defer list.Unlock()
	for _, record := range records {
		for c := codec.Reader(record); len(c.Buffer()) > 0; {
			var key storedKey
			c.Struct(&key)
			if command := readBlob(c); key == k.storedKey() && c.Err() == nil {
				return command
			}
		}
	}
	return nil
}

// A receipt that paid only a part of a bill is never dropped: it shows what is still owed, and may be the only record
// of what the till asked for. When any other would be forgotten, it moves to a Table, under its bill's FirstRef.
// The text there is a series of an epoch, by which it was known to be paid, and a partReceived.

func (d *Device) bills() *Table {
	t := NewTable("bills", d.shelf)
	t.used, t.least = d.inbox.shelved, d.inbox.shelfDate
	return t
}

// shelveParts moves the parts that have expired by a certified time.
func (d *Device) shelveParts(now protocol.Time) {
	old := map[string][]*kept{}
	for _, k := range d.inbox.byID {
		if k.Progress == Confirmed && k.until <= now && k.isPart() && !d.isUntold(k) {
			old[FirstRef(k.Ref)] = append(old[FirstRef(k.Ref)], k)
		}
	}
	if len(old) == 0 || !d.hasShelf() {
		return
	}
	bills := d.bills()
	bills.date = max(int64(now), bills.least+1)
	saved, _ := bills.edit(slices.Sorted(maps.Keys(old)), func(ref, text string) string {
		slices.SortFunc(old[ref], compareKept)
		for _, k := range old[ref] {
			bare := kept{Received: k.Received, asked: k.asked}
			if part := string(bare.appendPart(appendNumber(nil, int64(d.roster.Epoch())), partReceived)); !strings.Contains(text, part) {
				text += part
			}
		}
		return text
	})
	for _, ref := range saved {
		for _, k := range old[ref] {
			d.inbox.shelve(k.storedKey())
			d.unsaved = appendPart(d.unsaved, partShelved, new(k.storedKey()))
		}
	}
	if len(saved) > 0 {
		mark := shelfMark(min(bills.date, bills.root.date))
		d.inbox.shelve(*mark)
		d.unsaved = appendPart(d.unsaved, partShelved, mark)
	}
}

// shelfMark is a key of no receipt, which notes that the shelf has some parts, and how new it must be.
func shelfMark(date int64) *storedKey { return &storedKey{ID: protocol.SpendID{Seq: uint64(date)}} }

// shelve drops a part that the shelf has, or takes in a shelfMark.
func (in *inbox) shelve(key storedKey) {
	if k := in.byID[receiptKey{key.ID, key.Signer}]; k != nil {
		in.drop(k)
	} else if date := int64(key.ID.Seq); key == *shelfMark(date) {
		in.shelfDate = max(in.shelfDate, date)
	}
	in.shelved = true
}

// readParts reads a text of the table, newest first. A part that was paid before an accepted loss is in doubt, unless the history has it.
func (d *Device) readParts(text string) (parts []*kept) {
	for c := codec.Reader([]byte(text)); len(c.Buffer()) > 0; {
		epoch := uint32(readNumber(c))
		c.Fixed(make([]byte, 1))
		k := readReceived(c)
		if d.roster.LossAcceptedSince(epoch) {
			k.Progress, k.Why = Pending, ConfirmedBeforeLoss
		}
		if c.Err() == nil {
			parts = append(parts, k)
		}
	}
	slices.Reverse(parts)
	return parts
}

// shelvedParts returns those of some bills, by their FirstRef.
func (d *Device) shelvedParts(refs ...string) (parts []*kept) {
	if !d.inbox.shelved || !d.hasShelf() || len(refs) == 0 {
		return nil
	}
	texts, err := d.bills().Get(refs...)
	for _, ref := range slices.Sorted(maps.Keys(texts)) {
		parts = append(parts, d.readParts(texts[ref])...)
	}
	d.goOnWithout(err)
	return parts
}

// eachHiddenBill shows visit the bills on the shelf none of whose references say that they were paid in parts.
func (d *Device) eachHiddenBill(visit func(ref string)) error {
	return d.do(func() error {
		if !d.inbox.shelved || !d.hasShelf() {
			return nil
		}
		d.goOnWithout(d.bills().each(func(ref, text string) {
			if !slices.ContainsFunc(d.readParts(text), func(k *kept) bool { return paysPart(k.Ref, k.Amount) }) {
				visit(ref)
			}
		}))
		return nil
	})
}

// goOnWithout lets a till go on adding up its sales if the shelf cannot be read, for whatever reason. It then
// knows of those bills what the account's other devices do, from the history, and says so.
func (d *Device) goOnWithout(shelfErr error) {
	if shelfErr != nil {
		d.damage = max(d.damage, noticed)
	}
}
