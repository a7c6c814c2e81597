package table

import (
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A Column is one that a reader looks for. It needs two: the first says whom a row is about, and the second has the amounts that a total adds up.
// Headings match whatever their case, accents and punctuation.
type Column struct {
	Name string
	// Also are other headings for it, in small letters. They, and a heading with a unit in brackets, count only if none is Name itself.
	Also    []string
	Needed  bool
	Amount  bool // its cells are amounts
	Signed  bool // they may be below zero
	Account bool // its cells are account numbers
	Keys    bool // its cells are public keys
	// Results are words for an amount that is worked out from this one. A later column with one is its rival.
	Results []string
}

// A header is a line, read as headings.
type header struct {
	Headings  []string
	separator rune
	line      int
	size      int            // in bytes
	places    map[string]int // of the columns that it has, by name
	twice     string         // a column that two headings name
}

// maxHeaderBytes keeps an open quotation mark in a title from having the whole file read for each line.
const maxHeaderBytes = 256 << 10

const separators = ",;\t|"

// bestHeader reads the first line of a text with the separator that finds the most columns.
func bestHeader(text string, line int, columns []Column) (best header) {
	for _, separator := range separators {
		r := newReader(text[:min(len(text), maxHeaderBytes)], separator)
		cells, err := r.Read()
		if err != nil || text[0] == '\n' { // the reader skips empty lines
			continue
		}
		h := header{Headings: cells, separator: separator, line: line, size: int(r.InputOffset()), places: map[string]int{}}
		if h.place(columns); len(h.places) > len(best.places) {
			best = h
		}
	}
	return best
}

func (h *header) place(columns []Column) {
	exact, loose := map[string][]int{}, map[string][]int{}
	for i, heading := range h.Headings {
		h.Headings[i] = strings.TrimSpace(heading)
		whole, short := strings.Join(protocol.Words(heading), " "), nameIn(heading)
		for _, c := range columns {
			if whole == c.Name {
				exact[c.Name] = append(exact[c.Name], i)
			} else if short == c.Name || slices.Contains(c.Also, short) {
				loose[c.Name] = append(loose[c.Name], i)
			}
		}
	}
	for _, c := range columns {
		places := exact[c.Name]
		if len(places) == 0 {
			places = loose[c.Name]
		}
		if len(places) > 0 {
			h.places[c.Name] = places[0]
		}
		if len(places) > 1 {
			h.twice = c.Name
		}
	}
}

// nameIn returns the words of a heading, without what it has in brackets.
func nameIn(heading string) string {
	name, _, _ := strings.Cut(heading, "(")
	return strings.Join(protocol.Words(name), " ")
}

// HasWord reports whether a text has any of some words, whatever its case and accents.
func HasWord(text string, words ...string) bool {
	return slices.ContainsFunc(protocol.Words(text), func(word string) bool { return slices.Contains(words, word) })
}

// missing names the needed columns that the header lacks.
func (h *header) missing(columns []Column) (names []string) {
	for _, c := range columns {
		if _, found := h.places[c.Name]; c.Needed && !found {
			names = append(names, c.Name)
		}
	}
	return names
}

// Heading returns what the file calls the Column with a name, or nothing if it lacks that column.
func (t *Table) Heading(name string) string { return Row{Cells: t.Headings, table: t}.Cell(name) }

// LeftOut returns the places of the file's columns that are not read.
func (t *Table) LeftOut() (places []int) {
	for at := range t.Headings {
		if t.columnAt(at).Name == "" {
			places = append(places, at)
		}
	}
	return places
}

// Unused returns the headings that name none of the columns.
func (t *Table) Unused() []string {
	unused := []string{}
	for _, at := range t.LeftOut() {
		if t.Headings[at] != "" {
			unused = append(unused, t.Headings[at])
		}
	}
	return unused
}

// columnAt returns the zero Column for one that is left out.
func (t *Table) columnAt(place int) Column {
	for _, c := range t.columns {
		if at, found := t.places[c.Name]; found && at == place {
			return c
		}
	}
	return Column{}
}
