package console

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// A Paper is orders as a steward reads them before signing.
type Paper struct {
	Ref
	Actions  []protocol.Action `json:"actions"`
	Says     [][]Phrase        `json:"says"` // a sentence for all the accounts that are opened, and one for every other action
	Drafted  protocol.Time     `json:"drafted"`
	Expires  protocol.Time     `json:"expires"`
	State    steward.State     `json:"state"`
	Refusal  string            `json:"refusal,omitempty"`
	By       string            `json:"by,omitempty"`    // who proposed it
	PartDone int               `json:"partDone"`        // how many of the Actions have been carried out, if only some have
	Stands   string            `json:"stands,omitzero"` // what those cover

	SignedBy      []string         `json:"signedBy"`
	SignedByMe    bool             `json:"signedByMe"`
	Missing       int              `json:"missing"`
	WithdrawnByMe bool             `json:"withdrawnByMe"`
	CanWithdraw   bool             `json:"canWithdraw"`
	DeclinedBy    []string         `json:"declinedBy,omitempty"`
	Unsent        bool             `json:"unsent"`            // this browser has signatures from a file that the inbox lacks
	Awaited       []string         `json:"awaited,omitempty"` // new stewards who have yet to countersign
	Bylaws        *protocol.Bylaws `json:"bylaws"`            // by which it is judged

	// Lost says that it was drafted before an accepted loss, or in an epoch that was lost. Its numbers may be other members' now.
	Lost bool `json:"lost"`
	// NumbersAsOf is that of steward.Orders.
	NumbersAsOf protocol.Time `json:"numbersAsOf,omitzero"`

	Kept bool `json:"kept"` // in this browser
	// Removable says that the page may offer to remove it from this browser, which would end its drafter's invitations.
	Removable bool `json:"removable"`
	Repeated  bool `json:"repeated"` // it was shown in place of a new order for the same
	// ChosenAgain says that an import's file was chosen once more after it had been carried out.
	ChosenAgain bool `json:"chosenAgain"`
	// DoneBefore says that another order had done the same under the same reference, so this one did nothing.
	DoneBefore bool                 `json:"doneBefore"`
	Opened     []protocol.AccountID `json:"opened,omitempty"`
	// Invites says that the orders bring in recovery keys which this steward can hand out.
	Invites bool `json:"invites"`
	// Key is the one such key, once the order is done. An import has Invitations instead.
	Key string `json:"key,omitempty"`
}

// Papers lists this browser's drafts and the inbox's proposals, newest first.
func (s Steward) Papers(ctx context.Context, _ None) ([]Paper, error) {
	entries, err := s.entries(ctx)
	papers := []Paper{}
	for _, e := range entries {
		papers = append(papers, s.view(e))
	}
	return papers, err
}

func (s Steward) view(p entry) Paper {
	me := protocol.PublicKeyOf(s.key)
	view := Paper{
		Ref: Ref{p.ID}, Expires: p.Orders.Expires(), State: p.State, By: steward.NameOf(s.client.Roster(), p.By), Opened: p.Opened,
		SignedByMe: p.Orders.SignedBy(me), WithdrawnByMe: slices.Contains(p.Withdrawn, me), Unsent: p.unsent, Kept: p.own != nil,
		PartDone: p.PartDone(), Stands: p.Orders.Parts(p.PartsDone()), CanWithdraw: p.CanWithdraw(me), Repeated: p.own != nil && p.own.Repeated, DoneBefore: p.Repeated() || p.own != nil && p.own.DoneBefore,
	}
	view.Drafted = view.Expires.Add(-protocol.DraftLife)
	if view.Repeated && p.own.Source != (protocol.Hash{}) {
		view.Repeated, view.ChosenAgain = false, true
	}
	if p.Refusal != protocol.OK {
		view.Refusal = p.Refusal.Err().Error()
	}
	roster := s.client.Roster()
	signatures := p.Orders.Signatures(roster)
	view.SignedBy, view.Missing, view.Awaited, view.Bylaws = signatures.SignedBy, signatures.Missing, signatures.Awaited, p.Orders.Bylaws(roster)
	for _, order := range p.Orders {
		view.Actions = append(view.Actions, order.Action)
	}
	view.Lost, view.NumbersAsOf, view.DeclinedBy = p.Orders.Lost(roster), p.Orders.NumbersAsOf(), p.DeclinedBy(roster)
	view.Says = describe(roster, view.Actions)
	first := view.Actions[0]
	hasKeys := p.own != nil && p.own.Drafter != protocol.PublicKey{} && (first.Kind.Opens() || first.Kind == protocol.Invite)
	view.Invites = hasKeys && p.own.Drafter == me
	view.Removable = view.Invites || view.Kept && !hasKeys && slices.Contains([]steward.State{draft, gone, steward.Expired}, p.State)
	switch {
	case !view.Invites || p.State != steward.Done || p.own.Source != protocol.Hash{}:
	case first.Kind == protocol.Invite:
		view.Key = s.secretOf(p.own).RecoveryKey(0, first.Account).Text()
	default:
		view.Key = s.secretOf(p.own).RecoveryKey(0, p.Opened[0]).Text()
	}
	return view
}

// A Phrase is one part of a sentence. The page adds the member's name to an account, and formats an amount.
type Phrase struct {
	Text    string              `json:"text,omitempty"`
	Account *protocol.AccountID `json:"account,omitempty"`
	Amount  *protocol.Amount    `json:"amount,omitempty,string"` // a sum of limits may be too large for a JavaScript number
	Date    steward.Date        `json:"date,omitzero"`
}

func describe(roster *protocol.Roster, actions []protocol.Action) (sentences [][]Phrase) {
	opening := protocol.Action{Kind: actions[0].Kind, Books: actions[0].Books}
	for _, action := range actions {
		if action.Kind.Opens() {
			opening.Openings = append(opening.Openings, action.Openings...)
		} else {
			sentences = append(sentences, phrases(roster.Describe(action)))
		}
	}
	if len(opening.Openings) > 0 {
		sentences = slices.Insert(sentences, 0, phrases(opening.Describe()))
	}
	return sentences
}

func phrases(sentence protocol.Sentence) []Phrase {
	list := make([]Phrase, len(sentence))
	for i, part := range sentence {
		switch part := part.(type) {
		case protocol.AccountID:
			list[i].Account = &part
		case protocol.Amount:
			list[i].Amount = &part
		case steward.Date:
			list[i].Date = part
		default:
			list[i].Text = fmt.Sprint(part)
		}
	}
	return list
}

// A Table is a protocol.Table, for the page.
type Table struct {
	Columns []string   `json:"columns"`
	Rows    [][]Phrase `json:"rows"`
}

// Details lists what a paper's sentences only sum up. The parts of a long list share their tables.
func (s Steward) Details(ctx context.Context, ref Ref) ([]Table, error) {
	p, err := s.entry(ctx, ref)
	if err != nil {
		return nil, err
	}
	tables := []Table{}
	for _, order := range p.Orders {
		for _, details := range order.Action.Details() {
			i := slices.IndexFunc(tables, func(t Table) bool { return slices.Equal(t.Columns, details.Columns) })
			if i < 0 {
				i, tables = len(tables), append(tables, Table{Columns: details.Columns})
			}
			for _, row := range details.Rows {
				tables[i].Rows = append(tables[i].Rows, phrases(row))
			}
		}
	}
	return tables, nil
}

// Export returns a paper's orders as a file, for a key that is kept offline. It holds no secret.
func (s Steward) Export(ctx context.Context, ref Ref) (string, error) {
	p, err := s.entry(ctx, ref)
	if err != nil {
		return "", err
	}
	text, err := p.Orders.Encode()
	return string(text), err
}

// A Mailing names an import, and what goes before a key to make it a link to the wallet.
type Mailing struct {
	Ref
	Link string `json:"link"`
}

// Invitations returns the accounts that an import opened, each with its link, as CSV.
func (s Steward) Invitations(ctx context.Context, mailing Mailing) (string, error) {
	p, err := s.entry(ctx, mailing.Ref)
	if err != nil {
		return "", err
	}
	if !s.view(p).Invites {
		return "", protocol.Errorf(protocol.NotAllowed, "only the steward who drafted an import can make its invitations")
	}
	list := steward.Import{Members: p.own.Members, Secret: s.secretOf(p.own), Invite: true}
	void, err := list.VoidInvitations(ctx, s.client, s.key, p.Opened, func() {})
	if err != nil {
		return "", err
	}
	var text strings.Builder
	err = list.WriteCSV(&text, p.Opened, void, "invitation", mailing.Link)
	return text.String(), err
}

// An Invitation is the Key of a Paper.
type Invitation struct {
	Key string `json:"key"`
}

// IsVoid reports whether an invitation has ended without being accepted.
func (s Steward) IsVoid(ctx context.Context, given Invitation) (bool, error) {
	invited, err := protocol.ParseRecoveryKey(given.Key)
	if err != nil {
		return false, err
	}
	return steward.InvitationIsVoid(ctx, s.client, s.key, invited)
}
