package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// An orderFile is what stewards pass around to sign.
type orderFile struct {
	path   string
	roster *protocol.Roster
	orders steward.Orders
}

func readOrderFile(path string, roster *protocol.Roster) (*orderFile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the order: %w", err)
	}
	orders, err := steward.ParseOrders(roster.Ledger, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &orderFile{path, roster, orders}, nil
}

func (f *orderFile) create() error { return f.write(keyfile.Create) }

func (f *orderFile) save() error { return f.write(keyfile.Replace) }

func (f *orderFile) write(put func(path string, text []byte) error) error {
	text, err := f.orders.Encode()
	if err != nil {
		return err
	}
	return put(f.path, text)
}

// An orderSummary is all that a steward needs to know before signing.
type orderSummary struct {
	File    string         `json:"order"`
	Actions []string       `json:"actions"`
	Expires protocol.Time  `json:"expires"`
	Seen    protocol.Point `json:"seen"`
	steward.Signatures
	orders   steward.Orders
	disowned bool
	lost     bool
	stale    bool
	// Warning says that an order to recover has been carried out, is stale, or may be.
	Warning string `json:"warning,omitempty"`
}

func (f *orderFile) summary() orderSummary {
	s := orderSummary{File: f.path, Seen: f.orders.Seen(), Expires: f.orders.Expires(), Signatures: f.orders.Signatures(f.roster), orders: f.orders}
	for _, order := range f.orders {
		s.Actions = append(s.Actions, f.roster.Describe(order.Action).String())
		s.disowned = s.disowned || f.roster.Disowns(order.Seen)
		if f.roster.Outlived(order) {
			s.stale, s.Warning = true, steward.StaleOrder(f.roster, order).Error()
		} else if f.roster.BegunBy(order) {
			s.stale, s.Warning = true, fmt.Sprintf("this order has been carried out, and began epoch %d. It can do nothing more", f.roster.Epoch())
		}
	}
	s.lost = f.orders.Lost(f.roster)
	return s
}

// printRows lists what the sentence for an action only sums up. names may be nil, since signing needs no network.
func printRows(w io.Writer, action protocol.Action, names steward.Names) {
	for _, details := range action.Details() {
		table(w, func(row row) {
			row("  ", strings.ToUpper(strings.Join(details.Columns, "\t")))
			for _, cells := range details.Rows {
				if id, ok := cells[0].(protocol.AccountID); ok && names[id].Name != "" {
					cells = append(cells, names[id].Name, "now "+money(names[id].Limit))
				}
				line := []any{"  "}
				for _, cell := range cells {
					if amount, ok := cell.(protocol.Amount); ok {
						cell = money(amount)
					}
					line = append(line, cell)
				}
				row(line...)
			}
		})
	}
}

func printNumbersAsOf(w io.Writer, orders steward.Orders) {
	if asOf := orders.NumbersAsOf(); asOf != 0 {
		fmt.Fprintf(w, "It claims to have been drafted with no network, and is for whoever has its numbers by %s. Do not sign it if it was drafted before then.\n", when(asOf.Std()))
	}
}

func printSigners(w io.Writer, s steward.Signatures) {
	if len(s.SignedBy) > 0 {
		fmt.Fprintf(w, "Signed by %s.\n", strings.Join(s.SignedBy, ", "))
	}
	if len(s.CountersignedBy) > 0 {
		fmt.Fprintf(w, "Countersigned by %s.\n", strings.Join(s.CountersignedBy, ", "))
	}
}

func (s orderSummary) Text(w io.Writer) {
	until, next := when(s.Expires.Std()), "`tallyline order submit`"
	if s.orders[0].Action.Kind == protocol.Recover {
		until = "this epoch ends or its nodes are restarted"
	}
	fmt.Fprintf(w, "Until %s, the order in %s can:\n", until, s.File)
	for i, order := range s.orders {
		fmt.Fprintf(w, "  %s\n", s.Actions[i])
		printRows(w, order.Action, nil)
	}
	if s.orders[0].Action.Kind != protocol.Recover {
		epoch := fmt.Sprint(s.Seen.Epoch)
		if s.Seen.Epoch > 0 {
			epoch += ", whose id begins " + s.Seen.EpochID.String()
		}
		fmt.Fprintf(w, "It is void if the same is decided, or the stewards change, after %s (block %d of epoch %s).\n", when(s.Seen.Time.Std()), s.Seen.Height, epoch)
		if s.disowned {
			fmt.Fprintln(w, "WARNING: this machine knows that epoch by another id. If the order's epoch was lost, it is void, and its account numbers may now be other members'.")
		} else if s.lost {
			fmt.Fprintln(w, "WARNING: a loss has been accepted since it was drafted. So it is void, and its account numbers may now be other members'.")
		}
		printNumbersAsOf(w, s.orders)
		if time.Until(s.Seen.Time.Std()) > time.Minute {
			fmt.Fprintln(w, "WARNING: by this machine's clock that time has not come, so the order could undo others that are given until then.")
		}
	}
	if s.Warning != "" {
		fmt.Fprintf(w, "WARNING: %s.\n", s.Warning)
	}
	printSigners(w, s.Signatures)
	if len(s.Awaited) > 0 {
		fmt.Fprintf(w, "It must be countersigned by %s.\n", strings.Join(s.Awaited, ", "))
	}
	switch {
	case s.stale:
	case s.Missing > 0:
		fmt.Fprintf(w, "It lacks %s: pass the file on for `tallyline order sign`.\n", counted(s.Missing, "signature"))
	case len(s.Actions) > 1 && s.orders[0].Action.Kind.Opens():
		fmt.Fprintln(w, "Enough have signed: put the file back, and run the import again.")
	default:
		fmt.Fprintf(w, "Enough have signed: it is ready for %s.\n", next)
	}
}
