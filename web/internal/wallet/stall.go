package wallet

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// named gives a draft its payee's attested name, if the wallet knows it, in the place of any that its request gave.
func (w *Wallet) named(d Draft) Draft {
	if d.Stranger = d.Stranger || d.Name == "" && slices.Contains(w.strangers(), d.Account); d.Stranger {
		return d
	}
	d.Name = cmp.Or(w.own.NameOf(d.Account), d.Name)
	return d
}

// TypedTerms are a stall's terms as the member typed them. An empty field sets no limit.
type TypedTerms struct{ Most, Days string }

// SetTerms needs no network.
func (w *Wallet) SetTerms(_ context.Context, typed TypedTerms) (_ None, err error) {
	var terms device.Terms
	if typed.Most != "" {
		if terms.Most, err = protocol.ParseAmount(typed.Most); err != nil {
			return None{}, err
		}
		terms = device.UpTo(terms.Most)
	}
	if typed.Days != "" {
		days, err := strconv.ParseUint(typed.Days, 10, 10)
		if err != nil || days == 0 {
			return None{}, protocol.Errorf(protocol.BadAmount, "%q is not a number of days", typed.Days)
		}
		terms.Age = protocol.PeriodOf(time.Duration(days) * 24 * time.Hour)
	}
	return None{}, w.device.SetTerms(terms)
}

// Terms returns what the wallet's requests state.
func (w *Wallet) Terms(context.Context, None) (device.Terms, error) {
	till, err := w.device.Till()
	return till.Terms, err
}
