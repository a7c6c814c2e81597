package member

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A sync can fail, or be killed, after it has paid standing orders. So a program that lists those payments
// first notes what is due, and then finds by their names which of them have been made.

var untoldMemo = []byte("untold instalments")

// untold has the instalments that were noted, by name. The Seq of each is that of the device's last entry by then.
type untold map[string]Instalment

func untoldIn(t *sales.Table) untold {
	noted := untold{}
	_ = json.Unmarshal(t.Memo(untoldMemo), &noted) // there is usually no memo
	return noted
}

func (one Instalment) key() string {
	return sales.PaymentName(strings.ToLower(one.ID), one.To, one.Day)
}

// NoteDue comes before AfterSync, in a program that will call UntoldInstalments.
func (a Account) NoteDue() error {
	orders, err := a.Standing()
	if len(orders) == 0 {
		return err
	}
	for i, s := range orders {
		if s.Legacy.Stage == sales.Accepted || s.Legacy.Stage == sales.Insisted { // AfterSync takes it over, and then pays it
			orders[i].Legacy.Stage = sales.Owned
		}
	}
	due, dueErr := a.dueOf(orders)
	status, statusErr := a.Device.Status()
	if err = cmp.Or(err, dueErr, statusErr); err != nil || len(due) == 0 {
		return err
	}
	return a.editUntold(func(noted untold) {
		for _, one := range due {
			one.Seq = status.Saved
			if earlier, known := noted[one.key()]; known {
				one.Seq = earlier.Seq
			}
			noted[one.key()] = one
		}
	})
}

// UntoldInstalments lists those that have been paid since they were noted, and have not come back. It lists them again until ToldInstalments is called.
func (a Account) UntoldInstalments() (paid []Instalment, err error) {
	noted, err := device.Peek(a.Device, untoldIn)
	if len(noted) == 0 {
		return nil, err
	}
	orders, err := a.Standing() // before the payments, since another program may be making them
	var void []Instalment
	for one := range maps.Values(noted) {
		made, _, refusal := a.Device.PaidAs(one.name())
		for protocol.CodeOf(refusal) == device.Bounced {
			one.try.Earlier++
			made, _, refusal = a.Device.PaidAs(one.name())
		}
		if made.Seq > one.Seq {
			one.Seq, one.Amount = made.Seq, made.Amount
			paid = append(paid, one)
		} else if cmp.Or(err, refusal) == nil && !slices.ContainsFunc(orders, func(s sales.Standing) bool { return s.ID == one.ID && s.Next != "" && s.Next <= one.Day }) {
			void = append(void, one)
		}
	}
	if len(void) > 0 {
		_ = a.ToldInstalments(void) // or else the next call drops them
	}
	slices.SortFunc(paid, func(a, b Instalment) int { return cmp.Compare(a.Seq, b.Seq) })
	return paid, err
}

// ToldInstalments notes that some have been listed.
func (a Account) ToldInstalments(told []Instalment) error {
	return a.editUntold(func(noted untold) {
		for _, one := range told {
			delete(noted, one.key())
		}
	})
}

func (a Account) editUntold(edit func(untold)) error {
	return a.edit(func(t *sales.Table) {
		noted := untoldIn(t)
		before, _ := json.Marshal(noted) // it has nothing that JSON cannot hold
		edit(noted)
		if memo, _ := json.Marshal(noted); string(memo) != string(before) {
			t.KeepMemo(untoldMemo, memo)
		}
	})
}
