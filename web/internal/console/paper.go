package console

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// A Paper is orders as a steward reads them before signing.
type Paper struct {
	Ref
	Actions []protocol.Action `json:"actions"`
	Says    [][]Phrase        `json:"says"` // a sentence for all the accounts that are opened, and one for every other action
	Expires protocol.Time     `json:"expires"`
	Expired bool              `json:"expired"` // by the ledger's time, as far as that is known

	SignedBy   []string         `json:"signedBy"`
	SignedByMe bool             `json:"signedByMe"`
	Missing    int              `json:"missing"`
	Awaited    []string         `json:"awaited,omitempty"` // new stewards who have yet to countersign
	Bylaws     *protocol.Bylaws `json:"bylaws"`            // by which it is judged

	Done   bool                 `json:"done"`
	Opened []protocol.AccountID `json:"opened,omitempty"`
	// Invites says that the orders bring in recovery keys which this steward can hand out.
	Invites bool `json:"invites"`
	// Key is the one such key, once the order is done. An import has Invitations instead.
	Key string `json:"key,omitempty"`
}

// Papers lists the drafts, newest first.
func (s Steward) Papers(context.Context, None) ([]Paper, error) {
	d, err := s.drafts.Read()
	papers := []Paper{}
	for _, p := range d.Papers {
		papers = append(papers, s.view(p))
	}
	return papers, err
}

func (s Steward) view(p *paper) Paper {
	me := protocol.PublicKeyOf(s.key)
	view := Paper{Ref: Ref{p.ID}, Expires: p.Orders.Expires(), SignedByMe: p.Orders.SignedBy(me), Done: p.Done, Opened: p.Opened}
	view.Expired = view.Expires < s.client.Newest().Time
	roster := s.client.Roster()
	signatures := p.Orders.Signatures(roster)
	view.SignedBy, view.Missing, view.Awaited, view.Bylaws = signatures.SignedBy, signatures.Missing, signatures.Awaited, p.Orders.Bylaws(roster)
	for _, order := range p.Orders {
		view.Actions = append(view.Actions, order.Action)
	}
	view.Says = describe(roster, view.Actions)
	first := view.Actions[0]
	view.Invites = p.Drafter == me && (first.Kind == protocol.OpenAccounts || first.Kind == protocol.Invite)
	switch {
	case !view.Invites || !p.Done || p.Source != protocol.Hash{}:
	case first.Kind == protocol.Invite:
		view.Key = s.secretOf(p).RecoveryKey(0, first.Account).Text()
	default:
		view.Key = s.secretOf(p).RecoveryKey(0, p.Opened[0]).Text()
	}
	return view
}

// A Phrase is one part of a sentence. The page adds the member's name to an account, and formats an amount.
type Phrase struct {
	Text    string              `json:"text,omitempty"`
	Account *protocol.AccountID `json:"account,omitempty"`
	Amount  *protocol.Amount    `json:"amount,omitempty,string"` // a sum of limits may be too large for a JavaScript number
}

func describe(roster *protocol.Roster, actions []protocol.Action) (sentences [][]Phrase) {
	opening := protocol.Action{Kind: protocol.OpenAccounts}
	for _, action := range actions {
		if action.Kind == protocol.OpenAccounts {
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
		default:
			list[i].Text = fmt.Sprint(part)
		}
	}
	return list
}

// Export returns a paper's orders as the file that stewards pass around. It holds no secret.
func (s Steward) Export(_ context.Context, ref Ref) (string, error) {
	p, err := s.paper(ref)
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
func (s Steward) Invitations(_ context.Context, mailing Mailing) (string, error) {
	p, err := s.paper(mailing.Ref)
	if err != nil {
		return "", err
	}
	if !s.view(p).Invites {
		return "", protocol.Errorf(protocol.NotAllowed, "only the steward who drafted an import can make its invitations")
	}
	var text strings.Builder
	err = steward.Import{Members: p.Members, Secret: s.secretOf(p)}.WriteCSV(&text, p.Opened, "invitation", mailing.Link)
	return text.String(), err
}
