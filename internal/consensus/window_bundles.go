package consensus

// store keeps a bundle, though not yet safely.
func (w *window) store(b *bundle) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, ok := w.bundles[b.digest]; ok {
		return nil
	}
	at, err := w.append(bundleRecord, b.data)
	if err != nil {
		return err
	}
	w.bundles[b.digest] = held{place: at, label: b.label}
	close(w.stored)
	w.stored = make(chan struct{})
	return nil
}

// bundle returns a bundle's bytes, or nil. One that cannot be read back is forgotten, and so fetched again.
func (w *window) bundle(name digest) []byte {
	w.mu.Lock()
	h, ok := w.bundles[name]
	w.mu.Unlock()
	if !ok {
		return nil
	}
	data, err := h.read()
	if err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.bundles[name] == h {
			delete(w.bundles, name)
		}
	}
	return data
}

// missing lists the bundles that are not held, with a channel that closes when another is stored.
func (w *window) missing(names []digest) (missing []digest, stored <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		if _, ok := w.bundles[name]; !ok {
			missing = append(missing, name)
		}
	}
	return missing, w.stored
}

// isOrdered reports whether a block in the window names a bundle.
func (w *window) isOrdered(name digest) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, ordered := w.ordered[name]
	return ordered
}

func (w *window) describe(name digest) label {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bundles[name].label
}

// prove notes that a bundle came from the node that it names.
func (w *window) prove(name digest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if h, ok := w.bundles[name]; ok {
		h.proven = true
		w.bundles[name] = h
	}
}

// maker is the lane of a bundle, and whether that is more than its own word.
func (w *window) maker(name digest) (lane int, proven bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bundles[name].lane, w.bundles[name].proven
}

// secure makes a proposed block's bundles safe on disk. It reports false if any is missing, or if
// they are too much for one block.
func (w *window) secure(names []digest) (bool, error) {
	if !w.loadOf(names).within(maxBlock) {
		return false, nil
	}
	if all, err := w.renew(names); !all || err != nil {
		return false, err
	}
	return true, w.sync()
}

func (w *window) loadOf(names []digest) (total load) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		total = total.plus(w.bundles[name].load)
	}
	return total
}

// renew copies bundles from older files into the newest, and reports whether it holds them all.
func (w *window) renew(names []digest) (all bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	all = true
	for _, name := range names {
		h, ok := w.bundles[name]
		if ok && h.file != w.newest() {
			delete(w.bundles, name)
			data, unreadable := h.read()
			if ok = unreadable == nil; ok {
				if h.place, err = w.append(bundleRecord, data); err != nil {
					return false, err
				}
				w.bundles[name] = h
			}
		}
		all = all && ok
	}
	return all, nil
}
