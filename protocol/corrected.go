package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// MaxCorrected is how many accounts an update lists as renamed. So many fit its extension.
const MaxCorrected = 750

// tagCorrected is the field of an update that has its Corrected, unless that is empty.
const tagCorrected Tag = 9

// Corrected lists the accounts that the stewards have renamed above a query's CorrectedAfter. It has no
// names, since there is no directory: a device that knows one of them reads its name again from the statement.
type Corrected struct {
	Accounts []AccountID // in rising order
	All      bool        // there are too many to list, so any name may have changed
}

func (r *Corrected) walk(c *codec.Codec) {
	var previous AccountID
	c.Flag(&r.All)
	codec.List(c, &r.Accounts, MaxCorrected, func(id *AccountID, c *codec.Codec) {
		codec.Step(c, id, previous)
		previous = *id
	})
}

func (r *Corrected) extension() Extension {
	if !r.All && len(r.Accounts) == 0 {
		return ""
	}
	return Extension("").With(tagCorrected, encode(r.walk))
}

// Corrected returns what the update says of renamed accounts.
func (u *Update) Corrected() (r Corrected) {
	for tag, value := range u.Extension.Fields() {
		if tag == tagCorrected && decode(value, r.walk) != nil {
			return Corrected{All: true}
		}
	}
	return r
}
