package statement

import (
	"ferrowmere.coop/tallyline/app/table/sheet"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// BadPeriod refuses dates that cannot be read, or are in the wrong order.
const BadPeriod protocol.Code = "bad_period"

// Period returns the part of an account's statement from one day to another, such as 2027-01-31, in the reader's own zone. An empty date leaves that end open.
func Period(account protocol.AccountID, first, last string) (part *client.Extract, err error) {
	part = &client.Extract{Account: account}
	if first != "" {
		part.From, err = sheet.DayStart(first, 0)
	}
	if last != "" && err == nil {
		part.Until, err = sheet.DayStart(last, 1)
	}
	if err != nil {
		return nil, protocol.Errorf(BadPeriod, "write each date like 2027-01-31")
	}
	return part, nil
}
