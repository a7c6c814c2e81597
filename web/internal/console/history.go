package console

import (
	"context"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// An account's page starts with few lines, since its forms come after them on a phone.
const firstLines, moreLines = 15, 100

// A Place is where a page of an account's history starts. With no cursor, that is the newest line.
type Place struct {
	Account protocol.AccountID `json:"account"`
	Cursor  []byte             `json:"cursor"`
}

// A History is one page of lines, newest first.
type History struct {
	Lines []Line `json:"lines"`
	Next  []byte `json:"next,omitempty"` // the next page's Cursor
}

// A Line is a line of a statement, as a steward reads it.
type Line struct {
	protocol.Line
	Other protocol.AccountID `json:"other"`
	Name  string             `json:"name"` // of Other
	Note  string             `json:"note"` // the part of Ref that somebody wrote
}

// History reads one page of an account's history.
func (s Steward) History(ctx context.Context, at Place) (History, error) {
	q := protocol.Query{Kind: protocol.QueryStatement, Account: at.Account, Cursor: at.Cursor, Newest: true, Named: true, Limit: moreLines}
	if len(at.Cursor) == 0 {
		q.Limit = firstLines
	}
	view, err := s.reader().Read(ctx, q)
	if err != nil {
		return History{}, err
	}
	page := History{Lines: []Line{}, Next: view.Statement.Next}
	for _, entry := range view.Statement.Entries {
		line := Line{Line: entry, Other: entry.From}
		if line.Other == at.Account {
			line.Other = entry.To
		}
		if line.Name = view.Names[line.Other]; entry.Device == 0 {
			line.Note = entry.Ref
		} else if !sales.NamesTill(entry.Ref) {
			line.Note, _ = sales.SplitTill(entry.Spelt().Ref)
		}
		page.Lines = append(page.Lines, line)
	}
	return page, nil
}
