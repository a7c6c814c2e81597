package console

import (
	"context"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// Reports lists the reports on accounts.
func (Steward) Reports(context.Context, None) ([]protocol.ReportSpec, error) {
	return protocol.ReportSpecs, nil
}

// Report reads one report.
func (s Steward) Report(ctx context.Context, wish steward.ReportWish) (steward.Report, error) {
	return steward.ReadReport(ctx, s.reader(), wish, func() {})
}

// ReportCSV returns one report as the text of a file.
func (s Steward) ReportCSV(ctx context.Context, wish steward.ReportWish) (string, error) {
	report, err := s.Report(ctx, wish)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	err = report.WriteCSV(&text)
	return text.String(), err
}

// Duplicates says which members in a file may have an account already. It has
// no warning for a file that Import will refuse as too long, or has taken before.
func (s Steward) Duplicates(ctx context.Context, file File) ([]steward.Duplicate, error) {
	text := []byte(file.Text)
	members, err := steward.ParseMembers(text)
	if err != nil {
		return nil, err
	}
	d, err := s.drafts.Read()
	source := protocol.HashOf(text)
	if err != nil || len(members) > maxImport || slices.ContainsFunc(d.Papers, func(p *paper) bool { return p.Source == source }) {
		return []steward.Duplicate{}, err
	}
	in, err := s.inbox(ctx)
	if err != nil {
		return nil, err
	}
	return in.Duplicates(ctx, s.reader(), text, func() {})
}

// A Review is what the ledger says now about the members in a paper.
type Review struct {
	Names     steward.Names       `json:"names"`
	Namesakes []steward.Duplicate `json:"namesakes,omitempty"`
}

// Review looks them up, for a steward who is about to sign.
func (s Steward) Review(ctx context.Context, ref Ref) (review Review, err error) {
	e, err := s.entry(ctx, ref)
	if err != nil {
		return review, err
	}
	if review.Names, err = steward.LookUp(ctx, s.reader(), e.Orders.Accounts(), func() {}); err == nil && (e.State == draft || e.State.Open()) {
		review.Namesakes, err = e.Orders.NamesakesLeft(ctx, s.client, s.key, func() {})
	}
	return review, err
}
