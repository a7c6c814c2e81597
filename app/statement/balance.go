package statement

import (
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// Nodes tell a member only the present balance. An earlier one is the sum of the
// lines before it, and also the present balance less the lines since. A CSV's
// cursor carries its balance, or a script that pages would pay for that sum each time.

// balanceAtStart is the balance before the part's oldest line.
func (r *reading) balanceAtStart() (protocol.Amount, error) {
	switch carried := r.part.After.Balance; {
	case r.part.After == client.Bookmark{}, carried.Confirmed != 0 && carried.Confirmed < r.part.From: // The period begins after the cursor.
		return r.balanceAt(r.part.From)
	case carried.Confirmed != 0:
		return carried.Amount, nil
	}
	since, err := r.sum(client.Extract{From: r.part.From, After: r.part.After})
	return r.account.Balance - since, err
}

// balanceAtEnd is the balance after the newest line of the part's period.
func (r *reading) balanceAtEnd() (protocol.Amount, error) {
	if r.part.Until == 0 {
		return r.account.Balance, nil
	}
	return r.balanceAt(r.part.Until)
}

// balanceAt is the balance after the lines that were confirmed before a time. It reads the side of that time which spans fewer days.
func (r *reading) balanceAt(t protocol.Time) (protocol.Amount, error) {
	if t == 0 {
		return 0, nil
	} else if t > r.account.Time {
		return r.account.Balance, nil
	}
	began := r.account.Time
	for line, err := range r.Reader.Extract(r.ctx, &client.Extract{Account: r.part.Account, Through: r.part.Through, Limit: 1}) {
		if began = line.Confirmed; err != nil {
			return 0, err
		}
	}
	if t <= began {
		return 0, nil
	} else if t-began < r.account.Time-t {
		return r.sum(client.Extract{Until: t})
	}
	since, err := r.sum(client.Extract{From: t})
	return r.account.Balance - since, err
}

func (r *reading) sum(x client.Extract) (sum protocol.Amount, _ error) {
	x.Account, x.Through = r.part.Account, r.part.Through
	for line, err := range r.Reader.Extract(r.ctx, &x) {
		if err != nil {
			return 0, err
		}
		sum += Change(x.Account, line)
		r.count(&line)
	}
	return sum, nil
}
