package ledger

import (
	"regexp"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// An old number opens one account. The ledger keeps each as it was typed, and has an index of its spellings.

// These name no class of Unicode, since all nodes must agree whatever their version of that.
var (
	// numberLabel matches words that only say that a number follows.
	numberLabel = regexp.MustCompile(`^((member|membership|socio|id|no|nr|nro|n[uú]m|number|n[uú]mero)[.:# ]+|(n\.?[°º]|№|id)[-.: ]*)+`)
	// booksName matches capitals that may name some books, and so are no label.
	booksName     = regexp.MustCompile(`^N[OR] +\d`)
	joinedLabel   = regexp.MustCompile(`^N[or]\d`)
	wholeNumber   = regexp.MustCompile(`^\d+[.,]00?$`)
	groupedNumber = regexp.MustCompile(`^[1-9]\d{0,2}([.,' ]\d{3})+$`)
	numberMarks   = strings.NewReplacer(".", "", ",", "", "'", "", " ", "")
)

// plainNumber returns an old number without its label, the signs around it, marks between thousands and decimals that are zero.
func plainNumber(memberNo string) string {
	if strings.Trim(memberNo, "0123456789") == "" { // as most are
		return protocol.MemberNoKey(memberNo)
	}
	bare := protocol.BareMemberNo(memberNo)
	plain := protocol.MemberNoKey(bare)
	if label := numberLabel.FindString(plain); label != "" && label != plain && !booksName.MatchString(bare) && bare[0] != '0' {
		plain = plain[len(label):]
	} else if joinedLabel.MatchString(bare) {
		plain = plain[len("No"):]
	} else if bare[0] == '0' { // 01.000 is not a thousand
		return plain
	}
	if wholeNumber.MatchString(plain) {
		plain = plain[:strings.IndexAny(plain, ".,")]
	} else if groupedNumber.MatchString(plain) {
		plain = numberMarks.Replace(plain)
	}
	return protocol.MemberNoKey(plain)
}

// spellingsOf returns what stands for an old number in the index, which thus has no pointers for the garbage collector to follow.
// Two numbers are the same if they share one.
func (s *state) spellingsOf(memberNo string) []protocol.ShortHash {
	if memberNo == "" {
		return nil
	}
	typed := protocol.MemberNoKey(memberNo)
	spellings := []protocol.ShortHash{protocol.HashOf([]byte(typed)).ShortHash()}
	if s.Rules() < 5 {
		return spellings
	} else if plain := plainNumber(memberNo); plain != typed {
		spellings = append(spellings, protocol.HashOf([]byte(plain)).ShortHash())
	}
	return spellings
}

// countMemberNo adds an old number to the index, or takes it out. Accounts from before version 5 may share a spelling.
func (l *Ledger) countMemberNo(memberNo string, change int32) {
	for _, spelling := range l.spellingsOf(memberNo) {
		if l.memberNos[spelling] += change; l.memberNos[spelling] == 0 {
			delete(l.memberNos, spelling)
		}
	}
}

func (l *Ledger) indexMemberNos() {
	l.memberNos = map[protocol.ShortHash]int32{}
	for id, label := range l.accountNames.stored {
		if _, memberNo := splitLabel(*label); memberNo != "" && !l.accounts.at(id).undone {
			l.countMemberNo(memberNo, 1)
		}
	}
}
