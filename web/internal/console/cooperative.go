package console

import (
	"context"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// A MoneyWish is the part of a Wish that sets dues or pays them out, as it was typed.
type MoneyWish struct {
	Monthly string `json:"monthly"`
	Percent string `json:"percent"`
	AtOnce  string `json:"atOnce"` // a box, which is ticked unless this is empty
	To      string `json:"to"`
	Ref     string `json:"ref"`
	Spend   string `json:"spend"`
}

func (wish MoneyWish) fillIn(a *protocol.Action) (err error) {
	switch a.Kind {
	case protocol.SetLevy:
		a.AtOnce = wish.AtOnce != ""
		a.Levy, err = protocol.ParseLevy(wish.Monthly, wish.Percent)
	case protocol.PayOut:
		a.Ref = wish.Ref
		a.To, err = protocol.ParseAccount(wish.To)
	case protocol.MakeGood:
		if a.To, err = protocol.ParseAccount(wish.To); err != nil {
			return err
		}
		a.Spend, err = protocol.ParseSpend(wish.Spend)
	}
	return err
}

// PreviewLimits says what a CSV file of limits would change.
func (s Steward) PreviewLimits(ctx context.Context, file File) (steward.LimitChanges, error) {
	rows, err := steward.ParseLimits([]byte(file.Text))
	if err != nil {
		return nil, err
	}
	if len(rows) > maxImport {
		return nil, protocol.Errorf(steward.BadCSV, "for more than %d lines, use “tallyline account limits”", maxImport)
	}
	return rows.Preview(ctx, s.reader(), func() {})
}

// DraftLimits drafts the order for the changes that PreviewLimits gave.
func (s Steward) DraftLimits(ctx context.Context, changes steward.LimitChanges) (Ref, error) {
	p := s.newPaper(changes)
	if ref, found, err := s.unanswered(ctx, p); found || err != nil {
		return ref, err
	}
	now, _ := steward.Now(ctx, s.client, s.now())
	p.Orders = changes.Orders(now)
	return s.file(p)
}
