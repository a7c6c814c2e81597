package console

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/app/steward"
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

// Warnings are what a steward should see before a file of members is imported.
type Warnings struct {
	Duplicates []steward.Duplicate `json:"duplicates,omitempty"`
	Unused     []string            `json:"unused,omitempty"` // the columns that are left out
}

// CheckImport reads a file of members. It looks for no duplicates in one that Import will refuse as too long, or has taken before.
func (s Steward) CheckImport(ctx context.Context, file MemberFile) (found Warnings, err error) {
	list, err := steward.ParseMembers([]byte(file.Text), file.Figures)
	if err != nil {
		return found, err
	}
	ref, source, err := file.identify()
	if err != nil {
		return found, err
	}
	found.Unused = list.Unused
	d, err := s.drafts.Read()
	if err != nil || len(list.Members) > maxImport {
		return found, err
	}
	in, err := s.inbox(ctx)
	if err == nil {
		list, err = list.Under(s.client.Roster().Committee().Rules)
	}
	if err == nil && in.Clerk.Is(protocol.PublicKeyOf(s.key)) && protocol.BooksOf(list.Members, "") != (protocol.Books{}) {
		err = in.Clerk.Allow(list.Members)
	}
	if err != nil {
		return found, err
	}
	found.Unused = list.Unused
	taken := slices.ContainsFunc(d.Papers, func(p *paper) bool { return p.Source == source })
	if begun, err := (steward.Mover{Client: s.client, Key: s.key}).Check(ctx, list, ref, func() {}); begun && !taken && err == nil {
		return found, s.refuseFinished(ctx)
	} else if taken || err != nil { // The order's page warns of what is left.
		return found, err
	}
	found.Duplicates, err = in.Duplicates(ctx, s.reader(), list, func() {})
	if err == nil && in.Clerk.Is(protocol.PublicKeyOf(s.key)) {
		found.Duplicates, err = s.withoutOwn(ctx, found.Duplicates, steward.Import{Members: list.Members, Secret: s.secretOf(&paper{Salt: source}), Invite: true, Ref: ref})
	}
	return found, cmp.Or(err, steward.RefuseCertain(found.Duplicates))
}

// withoutOwn leaves out the old numbers that this very import has brought, as the clerk's may have in any browser.
func (s Steward) withoutOwn(ctx context.Context, found []steward.Duplicate, own steward.Import) ([]steward.Duplicate, error) {
	if steward.RefuseCertain(found) == nil {
		return found, nil
	}
	left, err := own.Orders().NamesakesLeft(ctx, s.client, s.key, func() {})
	others := map[string]bool{}
	for _, row := range left {
		others[row.MemberNo] = true
	}
	return slices.DeleteFunc(found, func(row steward.Duplicate) bool { return row.Certain && !others[row.MemberNo] }), err
}

// refuseFinished is for a list of balances that the ledger has some of. Only rows that it still awaits are worth signing for.
func (s Steward) refuseFinished(ctx context.Context) error {
	if totals, err := s.reader().Overview(ctx); err != nil || totals.RowsAwaited > 0 {
		return err
	}
	return protocol.Errorf(protocol.AlreadyImported, "all of these members and their balances have been imported already")
}

// A Review is what the ledger says now about the members in a paper.
type Review struct {
	Names     steward.Names       `json:"names"`
	Namesakes []steward.Duplicate `json:"namesakes,omitempty"`
	Warnings  [][]Phrase          `json:"warnings,omitempty"`
}

// Review looks them up, for a steward who is about to sign.
func (s Steward) Review(ctx context.Context, ref Ref) (review Review, err error) {
	e, err := s.entry(ctx, ref)
	if err != nil {
		return review, err
	}
	if review.Names, err = steward.LookUp(ctx, s.reader(), e.Orders.Accounts(), func() {}); err != nil || e.State != draft && !e.State.Open() {
		return review, err
	}
	if review.Namesakes, err = e.Orders.NamesakesLeft(ctx, s.client, s.key, func() {}); err != nil {
		return review, err
	}
	warnings, err := e.Orders.Warnings(ctx, s.reader(), s.client.Roster())
	for _, warning := range warnings {
		review.Warnings = append(review.Warnings, phrases(warning))
	}
	return review, err
}
