package blocklog

import (
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
)

// Store appends a bundle. It is durable only after the next sync, and only if that comes before a new file is started.
func (l *Log) Store(b *bundle.Bundle) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, ok := l.bundles[b.Digest]; ok {
		return nil
	}
	at, err := l.append(bundleRecord, b.Data)
	if err != nil {
		return err
	}
	l.bundles[b.Digest] = held{location: at, Label: b.Label}
	close(l.stored)
	l.stored = make(chan struct{})
	return nil
}

// Bundle returns a bundle's bytes, or nil. One that cannot be read back is forgotten, and so fetched again.
func (l *Log) Bundle(name bundle.Digest) []byte {
	l.mu.Lock()
	h, ok := l.bundles[name]
	l.mu.Unlock()
	if !ok {
		return nil
	}
	data, err := h.read()
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.bundles[name] == h {
			delete(l.bundles, name)
		}
	}
	return data
}

// Missing lists the bundles that are not held, with a channel that closes when another is stored.
func (l *Log) Missing(names []bundle.Digest) (missing []bundle.Digest, stored <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		if _, ok := l.bundles[name]; !ok {
			missing = append(missing, name)
		}
	}
	return missing, l.stored
}

// IsSequenced reports whether a block in the block log names a bundle.
func (l *Log) IsSequenced(name bundle.Digest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, sequenced := l.sequenced[name]
	return sequenced
}

// Describe returns the label of a bundle, or a zero one if it is not held.
func (l *Log) Describe(name bundle.Digest) bundle.Label {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bundles[name].Label
}

// Prove notes that a bundle came from the node that it names.
func (l *Log) Prove(name bundle.Digest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h, ok := l.bundles[name]; ok {
		h.proven = true
		l.bundles[name] = h
	}
}

// Maker returns the index of the node that a bundle names as its maker, and whether that node really sent it.
func (l *Log) Maker(name bundle.Digest) (lane int, proven bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bundles[name].Lane, l.bundles[name].proven
}

// Keep has the next sync make a proposed block's bundles durable. It reports false if any is missing, or if
// they are too much for one block.
func (l *Log) Keep(names []bundle.Digest) (bool, error) {
	if !l.LoadOf(names).Within(bundle.MaxBlock) {
		return false, nil
	}
	return l.renew(names)
}

// LoadOf adds up the bundles named that are held.
func (l *Log) LoadOf(names []bundle.Digest) (total bundle.Load) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		total = total.Plus(l.bundles[name].Load)
	}
	return total
}

// BytesToCopy is how much keeping some bundles would add to the log.
func (l *Log) BytesToCopy(names []bundle.Digest) (total int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		if h := l.bundles[name]; h.file != l.newest() {
			total += h.Load.Bytes
		}
	}
	return total
}

// renew copies bundles from older files into the newest, and reports whether it holds them all.
func (l *Log) renew(names []bundle.Digest) (all bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all = true
	for _, name := range names {
		h, ok := l.bundles[name]
		if ok && h.file != l.newest() {
			delete(l.bundles, name)
			data, unreadable := h.read()
			if ok = unreadable == nil; ok {
				if h.location, err = l.append(bundleRecord, data); err != nil {
					return false, err
				}
				l.bundles[name] = h
			}
		}
		all = all && ok
	}
	return all, nil
}
