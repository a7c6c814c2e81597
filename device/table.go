package device

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Table keeps any number of texts by key, durably, and holds only a few lists of them in memory.
//
// It starts as one list. A list that is full hands its texts down to 16 others, by a hash of each key,
// and only then is replaced by a mark that says so. Until that mark is saved, nothing reads the 16.
// The first list's lock is held throughout, so tabs or processes may each have a Table over the same lists.
//
// Edits may be dated. A mark then has the dates of its 16 lists, and the table's owner keeps the first list's.
// Each list is written before what has its date, so one that is older than that was put back, and counts as damaged.
type Table struct {
	name string
	list func(name string) Storage
	used bool // it is known to have been written to, so its first list cannot be empty

	least int64 // the date that the first list is known to have reached
	date  int64 // of this handle's edits, or 0

	mu   sync.Mutex
	root node
}

const (
	nodeBytes   = 128 << 10 // a list is full at about this size
	nodeRecords = 200       // and is rewritten after this many changes
	digits      = "0123456789abcdef"
)

// The first byte of a record in a Table.
const (
	recordTexts = iota + 1 // then blobs: a key and its text, and so on
	recordSplit            // then the same: a list's digit and its date, and so on
	recordDated            // then a number, and one of the others
)

// A node is one list of a Table, as last read.
type node struct {
	Storage
	path string // one digit for each split that leads to it

	texts          map[string]string
	split          bool
	date           int64
	bytes, records int
	unreadable     error
}

// NewTable returns the table in the lists whose names start with name. list returns a new handle on one.
func NewTable(name string, list func(name string) Storage) *Table {
	return &Table{name: name, list: list, root: node{Storage: list(name)}}
}

// Get returns the texts of those keys that have one. With an error, it still returns all that could be read.
func (t *Table) Get(keys ...string) (map[string]string, error) {
	found := map[string]string{}
	err := t.walk(keys, false, func(n *node, keys []string) error {
		for _, key := range keys {
			if text, ok := n.texts[key]; ok {
				found[key] = text
			}
		}
		return nil
	})
	return found, err
}

// each shows visit every text that can be read.
func (t *Table) each(visit func(key, text string)) error {
	return t.walk(nil, true, func(n *node, _ []string) error {
		for key, text := range n.texts {
			visit(key, text)
		}
		return nil
	})
}

// Set saves a text.
func (t *Table) Set(key, text string) error {
	_, err := t.edit([]string{key}, func(string, string) string { return text })
	return err
}

// edit changes the texts of some keys, and returns those that are saved, which with an error may be some of them.
func (t *Table) edit(keys []string, change func(key, old string) string) (saved []string, err error) {
	err = t.walk(keys, false, func(n *node, keys []string) error {
		changes := map[string]string{}
		for _, key := range keys {
			changes[key] = change(key, n.texts[key])
		}
		var err error
		if record := t.dated(n, appendTexts(recordTexts, changes)); n.bytes+len(record) <= nodeBytes && n.records < nodeRecords {
			if err = n.Append(record); err == nil {
				n.read(record)
			}
		} else {
			all := maps.Clone(n.texts)
			maps.Copy(all, changes)
			err = t.write(n, all)
		}
		if err == nil {
			saved = append(saved, keys...)
		}
		return err
	})
	if errors.Is(err, errUndated) {
		return nil, err
	}
	return saved, err
}

// write makes a locked list hold just these texts, itself or through others. It writes over whatever a split that was cut short has left.
func (t *Table) write(n *node, texts map[string]string) error {
	record := appendTexts(recordTexts, texts)
	if len(record) > nodeBytes*3/4 && len(texts) > 1 { // with less room to spare, it would be rewritten at nearly every change
		dates := map[string]string{}
		for digit, keys := range n.share(slices.Collect(maps.Keys(texts))) {
			share := map[string]string{}
			for _, key := range keys {
				share[key] = texts[key]
			}
			child := t.child(n, digit)
			if err := child.locked(func() error { return t.write(child, share) }); err != nil {
				return err
			}
			noteDate(dates, digit, child.date)
		}
		record = appendTexts(recordSplit, dates)
	}
	return t.replace(n, record)
}

func (t *Table) dated(n *node, record []byte) []byte {
	if date := max(t.date, n.date); date != 0 {
		return append(appendNumber([]byte{recordDated}, date), record...)
	}
	return record
}

func noteDate(dates map[string]string, digit int, date int64) {
	if date > dateOf(dates, digit) {
		dates[digits[digit:digit+1]] = string(appendNumber(nil, date))
	}
}

func dateOf(dates map[string]string, digit int) int64 {
	if text, ok := dates[digits[digit:digit+1]]; ok {
		return readNumber(codec.Reader([]byte(text)))
	}
	return 0
}

// errUndated says that an edit does not count as saved, since its loss would not be noticed.
var errUndated = errors.New("the date of a list could not be saved")

func (t *Table) replace(n *node, record []byte) error {
	record = t.dated(n, record)
	err := n.Replace(record)
	if err == nil {
		n.load([][]byte{record})
	}
	return err
}

// walk visits the lists that hold some keys, or else all. It goes on past one that fails.
func (t *Table) walk(keys []string, all bool, visit func(*node, []string) error) error {
	var descend func(*node, int64, []string) error
	descend = func(n *node, least int64, keys []string) error {
		return n.locked(func() (err error) {
			if n.date < least || n.records == 0 && (t.used || n.path != "") { // a split writes all 16, so an empty one is gone
				return ErrCorrupt
			} else if !n.split {
				return visit(n, keys)
			}
			dates := maps.Clone(n.texts)
			for digit, keys := range n.share(keys) {
				if all || len(keys) > 0 {
					child := t.child(n, digit)
					if failed := descend(child, dateOf(dates, digit), keys); err == nil || failed == errUndated {
						err = failed
					}
					noteDate(dates, digit, child.date)
				}
			}
			if t.date != 0 && !maps.Equal(dates, n.texts) && t.replace(n, appendTexts(recordSplit, dates)) != nil {
				return errUndated
			}
			return err
		})
	}
	if !all && len(keys) == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return descend(&t.root, t.least, keys)
}

func (t *Table) child(n *node, digit int) *node {
	path := n.path + digits[digit:digit+1]
	return &node{Storage: t.list(t.name + "-" + path), path: path}
}

// share says which of the lists below this one has each key.
func (n *node) share(keys []string) (shares [len(digits)][]string) {
	for _, key := range keys {
		digit := protocol.HashOf([]byte(n.path + "/" + key))[0] % byte(len(digits))
		shares[digit] = append(shares[digit], key)
	}
	return shares
}

func (n *node) locked(f func() error) error {
	records, changed, err := n.Lock()
	if err != nil {
		return err
	}
	defer n.Unlock()
	if changed {
		n.load(records)
	}
	if n.unreadable != nil {
		return n.unreadable
	}
	return f()
}

func (n *node) load(records [][]byte) {
	*n = node{Storage: n.Storage, path: n.path, texts: map[string]string{}}
	for _, record := range records {
		n.read(record)
	}
}

func (n *node) read(record []byte) {
	var kind [1]byte
	c := codec.Reader(record)
	if c.Fixed(kind[:]); kind[0] == recordDated {
		n.date = readNumber(c)
		c.Fixed(kind[:])
	}
	if kind[0] > recordDated {
		n.unreadable = protocol.ErrNewer
		return
	}
	for len(c.Buffer()) > 0 {
		key := string(readBlob(c))
		n.texts[key] = string(readBlob(c))
	}
	if c.Err() != nil || kind[0] == 0 {
		n.unreadable = ErrCorrupt
	}
	n.split, n.bytes, n.records = kind[0] == recordSplit, n.bytes+len(record), n.records+1
}

func appendTexts(kind byte, texts map[string]string) []byte {
	c := codec.Writer([]byte{kind})
	for _, key := range slices.Sorted(maps.Keys(texts)) {
		codec.Blob(c, &key)
		codec.Blob(c, new(texts[key]))
	}
	return c.Buffer()
}
