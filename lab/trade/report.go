package trade

import (
	"context"
	"fmt"
	"io"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A Report is what came of a replay.
type Report struct {
	Affordable     int    `json:"affordable"`
	Refused        Shares `json:"refused"` // of the affordable payments
	RefusedByValue Shares `json:"refused_by_value"`
	// Unaffordable payments were those that rested on income which was refused.
	Unaffordable int `json:"unaffordable"`
	// NoDevice counts the payments of members whose every device was lost.
	NoDevice int `json:"no_device"`
	Syncs    int `json:"syncs"`
	// Advanced is what the reserve had lent at the end, as a share of all credit limits.
	Advanced       float64  `json:"advanced"`
	BrokenPromises []string `json:"broken_promises"`

	number, value    [profiles]fraction
	limits, advanced protocol.Amount
}

// Shares are from 0 to 1, for all members and for those with each kind of signal.
type Shares struct {
	All    float64 `json:"all"`
	Town   float64 `json:"town"`
	Market float64 `json:"market"`
	Remote float64 `json:"remote"`
}

type fraction struct{ part, whole float64 }

func (f fraction) plus(g fraction) fraction { return fraction{f.part + g.part, f.whole + g.whole} }
func (f fraction) share() float64           { return f.part / max(1, f.whole) }

func sharesOf(f [profiles]fraction) Shares {
	return Shares{f[town].plus(f[market]).plus(f[remote]).share(), f[town].share(), f[market].share(), f[remote].share()}
}

func (r *Report) count(p profile, amount protocol.Amount, affordable, paid bool) {
	if !affordable {
		r.Unaffordable++
		return
	}
	refused := 1.0
	if r.Affordable++; paid {
		refused = 0
	}
	r.number[p] = r.number[p].plus(fraction{refused, 1})
	r.value[p] = r.value[p].plus(fraction{refused * float64(amount), float64(amount)})
}

func (r *Report) add(other *Report) {
	r.Affordable, r.Unaffordable = r.Affordable+other.Affordable, r.Unaffordable+other.Unaffordable
	r.NoDevice, r.Syncs = r.NoDevice+other.NoDevice, r.Syncs+other.Syncs
	r.limits, r.advanced = r.limits+other.limits, r.advanced+other.advanced
	r.BrokenPromises = append(r.BrokenPromises, other.BrokenPromises...)
	for p := range profiles {
		r.number[p], r.value[p] = r.number[p].plus(other.number[p]), r.value[p].plus(other.value[p])
	}
}

func (r *Report) finish() *Report {
	r.Refused, r.RefusedByValue = sharesOf(r.number), sharesOf(r.value)
	r.Advanced = fraction{float64(r.advanced), float64(r.limits)}.share()
	return r
}

// Text is the report for people.
func (r *Report) Text(w io.Writer) {
	fmt.Fprintf(w, "Of %d affordable payments, refused:\n\n%10s %7s %7s %7s %7s\n", r.Affordable, "", "all", "town", "market", "remote")
	for i, s := range []Shares{r.Refused, r.RefusedByValue} {
		fmt.Fprintf(w, "%-10s %6.2f%% %6.2f%% %6.2f%% %6.2f%%\n", []string{"by number", "by value"}[i], 100*s.All, 100*s.Town, 100*s.Market, 100*s.Remote)
	}
	fmt.Fprintf(w, "\n%d more rested on income that was refused, and %d found their member with no device.\n", r.Unaffordable, r.NoDevice)
	fmt.Fprintf(w, "There were %d syncs. In the end the reserve had lent %.1f%% of all limits.\n", r.Syncs, 100*r.Advanced)
	if len(r.BrokenPromises) == 0 {
		fmt.Fprintln(w, "No promise was broken.")
	}
	for _, broken := range r.BrokenPromises {
		fmt.Fprintln(w, "BROKEN:", broken)
	}
}

func (w *world) broke(format string, args ...any) {
	if len(w.BrokenPromises) < 5 {
		w.BrokenPromises = append(w.BrokenPromises, fmt.Sprintf("day %d: ", w.today)+fmt.Sprintf(format, args...))
	}
}

// check is for what an honest member's wallet must never fail at.
func (w *world) check(err error) {
	if err != nil {
		w.broke("%v", err)
	}
}

// checkAccount holds that a member's devices, lost ones too, could not between them pay more than it has.
func (w *world) checkAccount(m *member, v *protocol.AccountView) {
	left := m.spendable + v.Advanced
	for _, p := range m.ever {
		left -= p.remaining()
	}
	if left < 0 {
		w.broke("account %s could go %s beyond its balance and limit", m.account, -left)
	}
}

// audit brings every device back, lost ones too. Each saved spend must then be confirmed once, each
// receipt paid, and nobody barred.
func (w *world) audit(ctx context.Context) {
	for _, m := range w.members {
		w.advanced += w.committee.Account(m.account).Advanced
		for _, p := range m.ever {
			_, err := w.client.Surrender(ctx, p.Device)
			w.check(err)
		}
	}
	for _, m := range w.members {
		for _, p := range m.ever {
			settled, err := w.client.Exchange(ctx, p.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})
			if w.check(err); settled.Waiting+len(settled.Refused) > 0 {
				w.broke("account %s was not paid for a receipt", m.account)
			}
		}
		v := w.committee.Account(m.account)
		if has := v.Balance + v.Limit - v.Advanced; has != m.spendable || v.Escrow != 0 {
			w.broke("account %s has %s, with %s on devices, and should have %s", m.account, has, v.Escrow, m.spendable)
		}
		for _, d := range v.Devices {
			if d.BarredAt > 0 {
				w.broke("honest device %d was barred", d.Device)
			}
		}
	}
}
