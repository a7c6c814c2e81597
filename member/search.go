package member

import (
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A word of a search matches any part of a payment's texts, its whole number, or its amount as the screens write that.
type word struct {
	text   string
	amount protocol.Amount // if the word is one
	signed bool
	digits string // if it may be the start of an amount with grouped digits, as "1,250" is
}

func wordOf(typed string) word {
	amount, err := protocol.ParseSignedAmount(typed)
	w := word{text: protocol.Fold(pointed(typed)), amount: amount, signed: amount < 0 || typed[0] == '+'}
	if err != nil {
		w.amount, w.digits = 0, strings.ReplaceAll(w.text, ".", "")
	}
	return w
}

func (w word) isIn(p *sales.Payment, amount, text string) bool {
	if p.Kind == protocol.MovedBySpend && strings.TrimPrefix(w.text, "#") == strings.TrimRight(p.ID, "b") { // the sides of a fork have one number
		return true
	}
	if w.amount != 0 && (w.amount == p.Signed() || !w.signed && w.amount == p.Amount) {
		return true
	}
	return strings.Contains(text, w.text) || w.digits != "" && strings.HasPrefix(amount, w.digits)
}

func (s Search) matcher() func(*sales.Payment) bool {
	var words []word
	for _, typed := range strings.Fields(s.Text) {
		words = append(words, wordOf(typed))
	}
	if len(words) == 0 && !s.Trade {
		return nil
	}
	return func(p *sales.Payment) bool {
		if s.Trade && !p.Trade || len(words) == 0 {
			return p.Trade || !s.Trade
		}
		amount, nickname := p.Amount.String(), ""
		if s.Nickname != nil {
			nickname = s.Nickname(p)
		}
		text := protocol.Fold(pointed(p.Name + " " + p.Note + " " + amount + " " + p.Other.String() + " " + nickname))
		return !slices.ContainsFunc(words, func(w word) bool { return !w.isIn(p, amount, text) })
	}
}

// pointed lets "12,50" find 12.50.
func pointed(text string) string { return strings.ReplaceAll(text, ",", ".") }
