package protocol

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// An AccountID numbers an account. People see it as an account number: the id
// plus 100000, followed by two check digits (ISO 7064, MOD 97-10).
type AccountID uint32

// Reserve is the cooperative's own account. It takes the dues, and makes the advances.
const Reserve AccountID = 0

// numberBase keeps zeros, which spreadsheets drop, off the front of a number.
const numberBase = 100000

func (id AccountID) String() string {
	n := uint64(id) + numberBase
	return fmt.Sprintf("%d%02d", n, 98-n*100%97)
}

// ParseAccount reads an account number, ignoring spaces and hyphens.
func ParseAccount(s string) (AccountID, error) {
	digits := strings.NewReplacer(" ", "", "-", "").Replace(s)
	n, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || n/100 < numberBase || n/100-numberBase > math.MaxUint32 {
		return 0, Errorf(BadAccountNumber, "%q is not an account number; one looks like %s", s, AccountID(1))
	}
	id := AccountID(n/100 - numberBase)
	if id.String() != digits {
		return 0, Errorf(BadAccountNumber, "account number %s is mistyped: its check digits do not match", s)
	}
	return id, nil
}

func (id AccountID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id *AccountID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseAccount(string(text))
	return err
}
