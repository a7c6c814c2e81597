// Package orderedtest holds every kind of ordered.Store to one contract.
package orderedtest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/device/ordered"
)

// Contract lists the promises of a store. Each check is given two handles on one empty store, which may be the same.
// They return errors and need no testing.T, so that a browser can run them too.
var Contract = map[string]func(a, b ordered.Store) error{
	"it agrees with a map":                 agreesWithAMap,
	"a failed transaction changes nothing": failureChangesNothing,
	"only changes count as generations":    countsChanges,
	"a loop may write":                     loopsMayWrite,
	"handles take turns":                   takesTurns,
}

var errGiveUp = errors.New("given up")

type model map[string][]byte

// compare reads a range in both directions.
func (m model) compare(r ordered.Reader, from, to []byte) error {
	var want []string
	for key := range m {
		if key >= string(from) && (to == nil || key < string(to)) {
			want = append(want, key)
		}
	}
	slices.Sort(want)
	for _, rows := range []func(func(k, v []byte) bool){r.Ascend(from, to), r.Descend(from, to)} {
		var got []string
		for key, value := range rows {
			if got = append(got, string(key)); value == nil || !bytes.Equal(value, m[string(key)]) {
				return fmt.Errorf("row %x has the wrong value", key)
			}
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("from %x to %x: %d rows are not the %d expected", from, to, len(got), len(want))
		}
		slices.Reverse(want)
	}
	return nil
}

func (m model) is(s ordered.Store, generation uint64) error {
	return s.View(func(r ordered.Reader) error {
		if r.Generation() != generation {
			return fmt.Errorf("the generation is %d, not %d", r.Generation(), generation)
		}
		return m.compare(r, nil, nil)
	})
}

// agreesWithAMap grows a store to several levels of pages and empties it again, twice.
func agreesWithAMap(a, b ordered.Store) error {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var rising uint16
	newKey := func() []byte {
		table, n := byte(random.IntN(4)), uint16(random.IntN(3000))
		if table == 1 {
			rising++
			n = rising
		}
		key := binary.BigEndian.AppendUint16([]byte{table * 85}, n)
		if table >= 2 {
			key = append(key, make([]byte, ordered.MaxKey-3-int(n)%200)...)
		}
		return key
	}
	saved, generation := model{}, uint64(0)
	for round := range 80 {
		next, fails := maps.Clone(saved), round%7 == 3
		err := []ordered.Store{a, b}[random.IntN(2)].Update(func(w ordered.Writer) error {
			for range 150 {
				key, value := newKey(), make([]byte, random.IntN(4)*random.IntN(100))
				if random.IntN(500) == 0 {
					value = make([]byte, 150_000)
				}
				source.Read(value)
				if got, want := w.Get(key), next[string(key)]; !bytes.Equal(got, want) || (got == nil) != (want == nil) {
					return fmt.Errorf("row %x reads wrong", key)
				}
				w.Put(key, value)
				next[string(key)] = bytes.Clone(value)
				clear(key)
				clear(value)
			}
			for _, key := range slices.Sorted(maps.Keys(next)) {
				if left := 40 - round%40; left <= 6 && random.IntN(left) == 0 || random.IntN(100) == 0 {
					w.Delete([]byte(key))
					delete(next, key)
				}
			}
			from, to := ordered.Prefix(newKey()[:1+random.IntN(2)])
			if err := errors.Join(next.compare(w, newKey(), newKey()), next.compare(w, from, to)); err != nil || !fails {
				return err
			}
			return errGiveUp
		})
		if !fails && err == nil {
			saved, generation = next, generation+1
		} else if err != errGiveUp {
			return fmt.Errorf("round %d: %v", round, err)
		}
		if err := saved.is(b, generation); err != nil {
			return fmt.Errorf("after round %d: %w", round, err)
		}
	}
	return nil
}

func put(s ordered.Store, rows model) error {
	return s.Update(func(w ordered.Writer) error {
		for key, value := range rows {
			w.Put([]byte(key), value)
		}
		return nil
	})
}

func failureChangesNothing(a, b ordered.Store) error {
	saved := model{"kept": []byte("1"), "changed": []byte("2")}
	if err := put(a, saved); err != nil {
		return err
	}
	for name, fail := range map[string]func(ordered.Writer) error{
		"an error":     func(ordered.Writer) error { return errGiveUp },
		"an abort":     func(ordered.Writer) error { ordered.Abort(errGiveUp); return nil },
		"a panic":      func(ordered.Writer) error { panic(errGiveUp) },
		"an empty key": func(w ordered.Writer) error { w.Put(nil, nil); return nil },
		"a long key":   func(w ordered.Writer) error { w.Put(make([]byte, ordered.MaxKey+1), nil); return nil },
	} {
		var err error
		var panicked any
		func() {
			defer func() { panicked = recover() }()
			err = a.Update(func(w ordered.Writer) error {
				w.Delete([]byte("kept"))
				w.Put([]byte("changed"), []byte("3"))
				w.Put([]byte("changed"), []byte("4"))
				w.Put([]byte("new"), nil)
				return fail(w)
			})
		}()
		if (panicked != nil) != (name == "a panic") || (err == nil) == (panicked == nil) {
			return fmt.Errorf("%s gave the error %v and the panic %v", name, err, panicked)
		}
		if err := errors.Join(saved.is(a, 1), saved.is(b, 1)); err != nil {
			return fmt.Errorf("after %s: %w", name, err)
		}
	}
	return nil
}

func countsChanges(a, b ordered.Store) error {
	rows := model{"empty": nil, "full": []byte("1")}
	remove := func(key string) error {
		return a.Update(func(w ordered.Writer) error { w.Delete([]byte(key)); return nil })
	}
	return errors.Join(model{}.is(a, 0), remove("none"), model{}.is(b, 0), put(a, rows), put(b, rows), remove("none"), rows.is(b, 1),
		remove("empty"), remove("full"), model{}.is(b, 3))
}

func loopsMayWrite(a, b ordered.Store) error {
	const count = 3000
	name := func(table byte, n int) []byte { return binary.BigEndian.AppendUint16([]byte{table}, uint16(n)) }
	rows, moved := model{}, model{}
	for n := range count {
		if rows[string(name('a', n))] = fmt.Appendf(nil, "%40d", n); n%4 == 2 {
			moved[string(name('c', n))] = rows[string(name('a', n))]
		}
	}
	// Each step moves its row to the next table, and deletes the row that would have come next.
	move := func(w ordered.Writer, rows func(func(k, v []byte) bool), step int) {
		for key, value := range rows {
			n := int(binary.BigEndian.Uint16(key[1:]))
			w.Delete(key)
			w.Delete(name(key[0], n+step))
			w.Put(name(key[0]+1, n), value)
		}
	}
	return errors.Join(put(a, rows), a.Update(func(w ordered.Writer) error {
		move(w, w.Ascend(ordered.Prefix([]byte("a"))), 1)
		move(w, w.Descend(ordered.Prefix([]byte("b"))), -2)
		return nil
	}), moved.is(b, 2), b.Update(func(w ordered.Writer) error {
		for key := range w.Descend(nil, nil) {
			w.Delete(key)
		}
		return model{}.compare(w, nil, nil)
	}), model{}.is(a, 3))
}

func takesTurns(a, b ordered.Store) error {
	const each = 20
	handles := []ordered.Store{a, b, a, b}
	failures := make([]error, len(handles))
	var all sync.WaitGroup
	for i, s := range handles {
		all.Go(func() {
			for range each {
				failures[i] = errors.Join(failures[i], s.Update(func(w ordered.Writer) error {
					w.Put([]byte("tally"), append(bytes.Clone(w.Get([]byte("tally"))), 0))
					return nil
				}))
			}
		})
	}
	all.Wait()
	return errors.Join(errors.Join(failures...), model{"tally": make([]byte, each*len(handles))}.is(a, uint64(each*len(handles))))
}
