package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/cli"
	"ferrowmere.coop/tallyline/internal/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// An orderFile is what stewards pass around to sign: an order as JSON or, for
// an import, one on each line.
type orderFile struct {
	path   string
	roster *protocol.Roster
	orders []*protocol.Order
}

// readOrderFile refuses a file in which any signature does not fit its order.
func readOrderFile(path string, roster *protocol.Roster) (*orderFile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the order: %w", err)
	}
	file := &orderFile{path: path, roster: roster}
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More() || len(file.orders) == 0; {
		order := new(protocol.Order)
		if err := decoder.Decode(order); err != nil {
			return nil, cli.Errorf(protocol.Malformed, "%s is not an order (%v); have it sent again", path, err)
		}
		if err := order.Check(roster.Ledger); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		file.orders = append(file.orders, order)
	}
	return file, nil
}

func (f *orderFile) sign(keys []ed25519.PrivateKey) {
	for _, order := range f.orders {
		for _, key := range keys {
			order.Sign(f.roster.Ledger, key)
		}
	}
}

func (f *orderFile) create() error { return f.write(keyfile.Create) }

func (f *orderFile) save() error { return f.write(keyfile.Replace) }

func (f *orderFile) write(put func(path string, text []byte) error) error {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	if len(f.orders) == 1 {
		encoder.SetIndent("", "  ")
	}
	for _, order := range f.orders {
		if err := encoder.Encode(order); err != nil {
			return err
		}
	}
	return put(f.path, text.Bytes())
}

// An orderSummary is all that a steward needs to know before signing.
type orderSummary struct {
	File     string        `json:"order"`
	Actions  []string      `json:"actions"`
	Expires  protocol.Time `json:"expires"` // of the last to do so
	SignedBy []string      `json:"signed_by"`
	Missing  int           `json:"signatures_missing"`
	file     *orderFile
}

func (f *orderFile) summary() orderSummary {
	s := orderSummary{File: f.path, SignedBy: []string{}, file: f}
	for _, order := range f.orders {
		s.Actions = append(s.Actions, describe(order.Action))
		s.Expires = max(s.Expires, order.Expires)
	}
	for _, steward := range f.roster.Charter.Stewards {
		if f.allSignedBy(steward.Key) {
			s.SignedBy = append(s.SignedBy, steward.Name)
		}
	}
	s.Missing = max(0, f.roster.Charter.Threshold-len(s.SignedBy))
	return s
}

func (f *orderFile) allSignedBy(key protocol.PublicKey) bool {
	for _, order := range f.orders {
		if !slices.ContainsFunc(order.Signatures, func(e protocol.Endorsement) bool { return e.Key == key }) {
			return false
		}
	}
	return true
}

func (s orderSummary) Text(w io.Writer) {
	fmt.Fprintf(w, "Until %s, the order in %s can:\n", when(s.Expires.Std()), s.File)
	for i, order := range s.file.orders {
		fmt.Fprintf(w, "  %s\n", s.Actions[i])
		if order.Action.Kind == protocol.ChangeCommittee {
			printNodes(w, order.Action.Committee.Nodes)
		}
	}
	if len(s.SignedBy) > 0 {
		fmt.Fprintf(w, "Signed by %s.\n", strings.Join(s.SignedBy, ", "))
	}
	switch {
	case s.Missing > 0:
		fmt.Fprintf(w, "It lacks %s: pass the file on for `tallyline order sign`.\n", counted(s.Missing, "signature"))
	case len(s.Actions) > 1:
		fmt.Fprintln(w, "Enough have signed: put the file back, and run the import again.")
	default:
		fmt.Fprintln(w, "Enough have signed: it is ready for `tallyline order submit`.")
	}
}
