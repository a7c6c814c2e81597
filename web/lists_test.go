package web_test

import (
	"bytes"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
)

// A database stands in for a browser's, for one tab at a time. The Fail of its pages is asked about its lists' writes too.
type database struct {
	lists map[string][][]byte
	pages orderedtest.Pages
}

func (d *database) write(change func()) error {
	if d.pages.Fail == nil {
		change()
		return nil
	} else if err := d.pages.Fail("write"); err != nil {
		return err
	}
	change()
	return d.pages.Fail("written")
}

func (d *database) keepOnly(names ...string) error {
	return d.write(func() {
		maps.DeleteFunc(d.lists, func(name string, _ [][]byte) bool { return !slices.Contains(names, name) })
	})
}

func (d *database) open(name string) device.Storage { return &list{database: d, name: name} }

func (d *database) rows() ordered.Store { return ordered.TwinIn(&d.pages) }

type list struct {
	*database
	name string
	seen bool
}

func (l *list) Lock() (_ [][]byte, changed bool, _ error) {
	changed, l.seen = !l.seen, true
	return l.lists[l.name], changed, nil
}

func (l *list) set(records [][]byte) error {
	err := l.write(func() { l.lists[l.name] = records })
	l.seen = err == nil
	return err
}

func (l *list) Append(r []byte) error {
	return l.set(append(slices.Clip(l.lists[l.name]), bytes.Clone(r)))
}
func (l *list) Replace(r []byte) error { return l.set([][]byte{bytes.Clone(r)}) }
func (l *list) Unlock()                {}
