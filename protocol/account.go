package protocol

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An AccountID numbers an account. People see it as an account number: the id
// plus 100000, followed by two check digits (ISO 7064, MOD 97-10).
type AccountID uint32

// Reserve is the cooperative's own account. It takes the dues, and makes the advances.
const Reserve AccountID = 0

// numberBase keeps zeros, which spreadsheets drop, off the front of a number.
const numberBase = 100000

func (id AccountID) String() string { return strconv.FormatUint(id.number(), 10) }

func (id AccountID) number() uint64 {
	n := (uint64(id) + numberBase) * 100
	return n + 98 - n%97
}

// An Origin tells an account from another that gets its number after an accepted loss. It never changes.
// It is short because every receipt has it.
type Origin [8]byte

func (o Origin) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, o[:]), nil }
func (o *Origin) UnmarshalText(text []byte) error { return fromHex(o[:], text) }

// OriginOf returns the origin of an account that is opened with a name and a recovery key. It shows payees no key.
func OriginOf(ledger Hash, name string, recovery PublicKey) Origin {
	hash := HashOf(purpose("origin").tagged(ledger, func(c *codec.Codec) {
		walkText(c, &name, MaxLongNameBytes)
		c.Fixed(recovery[:])
	}))
	return Origin(hash[:])
}

// ParseAccount reads an account number, ignoring spaces and hyphens.
func ParseAccount(s string) (AccountID, error) {
	digits := strings.ReplaceAll(strings.ReplaceAll(s, " ", ""), "-", "")
	if groups, _ := groupsIn(digits); groups != nil { // a spreadsheet has taken it for a quantity
		digits = strings.Join(groups, "")
	}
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

func (id AccountID) MarshalText() ([]byte, error) {
	return strconv.AppendUint(nil, id.number(), 10), nil
}

func (id *AccountID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseAccount(string(text))
	return err
}
