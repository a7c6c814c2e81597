package table

import (
	"regexp"

	"ferrowmere.coop/tallyline/protocol"
)

// This file tells what kind of thing a cell holds.

func isAmount(cell string) bool {
	_, err := protocol.ParseSignedAmount(cell)
	return err == nil
}

func isAccount(cell string) bool {
	_, err := protocol.ParseAccount(cell)
	return err == nil
}

// figure captures a sign, what may be a currency, a number, and what may be a currency.
var figure = regexp.MustCompile(`^(-?)([\pL\p{Sc}]*)\.?\pZ?(-?\d[\d.,'\x{2019}\pZ]*?)\pZ?([\pL\p{Sc}]*)(?:[/.,][-=])?$`)

// figureIn returns the number in a cell that is meant as a sum of money, such as 1,500 or €80, though it may be too doubtful to pay.
func figureIn(cell string) string {
	if isAmount(cell) {
		return cell
	}
	found := figure.FindStringSubmatch(cell)
	if found == nil || IsWhen(cell) {
		return ""
	} else if unit := found[2] + found[4]; unit != "" && !IsCurrency(unit) {
		return ""
	}
	return found[1] + found[3]
}

func isFigure(cell string) bool { return figureIn(cell) != "" }

// period matches a date, a month, a week or a year, which says when an amount holds and not what it means.
var period = regexp.MustCompile(`(?i)\b(\d{1,4}[-/.]\d\d?[-/.](\d{4}|\d\d?)|20\d\d[-/]\d\d|\d\d[-/]20\d\d|(week|wk|w|q) ?\d\d?|20\d\d|((\d\d? ?[-–] ?)?\d\d?(st|nd|rd|th)?[- ])?` +
	`(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?|` +
	`enero|febrero|marzo|abril|mayo|junio|julio|agosto|septiembre|octubre|noviembre|diciembre)([- ](\d{4}|\d\d?))?)\b`)

var hour = regexp.MustCompile(`\d:\d\d`)

// IsWhen reports whether a cell is a date or a time of day.
func IsWhen(cell string) bool {
	return hour.MatchString(cell) || cell != "" && !isAmount(cell) && period.FindString(cell) == cell
}

func startsWithDate(cell string) bool {
	found := period.FindStringIndex(cell)
	return found != nil && found[0] == 0 && leadingDigits(cell) <= 2 && (leadingDigits(cell) < 2 || cell[:2] <= "31")
}
