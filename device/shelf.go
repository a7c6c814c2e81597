package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Every command reads the whole record into memory, so what is seldom needed moves to the shelf: see Shelved.
// It is written there before the record lets go of it, so a device that dies in between has it twice.
// If the shelf cannot be written, it stays in the record until a later try.

// pageBytes is about how much of the shelf is in memory at once.
const pageBytes = 256 << 10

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
	shelf, ok := d.storage.(Shelved)
	if !ok || d.inbox.spare < pageBytes {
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
		if err := overwrite(shelf.Shelf(pageName(page)), c.Buffer()); errors.Is(err, ErrCorrupt) {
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
	shelf, ok := d.storage.(Shelved)
	if !ok {
		return nil
	}
	list := shelf.Shelf(pageName(k.page))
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
