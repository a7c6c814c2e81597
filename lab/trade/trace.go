package trade

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

const day = 24 * time.Hour

// longestTrace keeps a mistaken column of Unix times from being played day by day.
const longestTrace = 20 * 366 * day

// A Trace is the payments of a community, in order of time.
type Trace struct {
	payments []payment
	members  []career
}

type payment struct {
	at           time.Duration // since a local midnight
	payer, payee int
	amount       protocol.Amount
}

// A career is what one member does in a whole trace.
type career struct {
	first, last             int // the days on which it first and last pays or is paid
	payments                int
	spent, balance, deepest protocol.Amount
}

// ReadTrace reads CSV with the header time,payer,payee,amount.
func ReadTrace(r io.Reader) (*Trace, error) {
	rows := csv.NewReader(r)
	if header, err := rows.Read(); err != nil || !slices.Equal(header, []string{"time", "payer", "payee", "amount"}) {
		return nil, errors.New("line 1: a trace starts with the header time,payer,payee,amount")
	}
	t, names := new(Trace), map[string]int{}
	for {
		row, err := rows.Read()
		switch {
		case err == io.EOF && len(t.payments) == 0:
			return nil, errors.New("the trace has no payments")
		case err == io.EOF:
			return t, nil
		case err != nil:
			return nil, err
		}
		if err := t.add(row, names); err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (t *Trace) add(row []string, names map[string]int) error {
	seconds, err := strconv.ParseUint(row[0], 10, 32)
	at := time.Duration(seconds) * time.Second
	if err != nil || at > longestTrace {
		return fmt.Errorf("the time %q is not whole seconds from the midnight before the trace", row[0])
	}
	if n := len(t.payments); n > 0 && at < t.payments[n-1].at {
		return errors.New("the time is before that of the line above")
	}
	amount, err := protocol.ParseAmount(row[3])
	if err != nil || amount <= 0 {
		return fmt.Errorf("the amount %q is not above zero, with at most two decimals", row[3])
	}
	today := int(at / day)
	for _, name := range row[1:3] {
		if _, ok := names[name]; !ok {
			names[name], t.members = len(names), append(t.members, career{first: today})
		}
		t.members[names[name]].last = today
	}
	p := payment{at, names[row[1]], names[row[2]], amount}
	payer := &t.members[p.payer]
	payer.payments, payer.spent, payer.balance = payer.payments+1, payer.spent+amount, payer.balance-amount
	t.members[p.payee].balance += amount
	payer.deepest = max(payer.deepest, -payer.balance)
	t.payments = append(t.payments, p)
	return nil
}

func (t *Trace) days() int { return int(t.payments[len(t.payments)-1].at/day) + 1 }

// limit is the credit limit with which an online ledger would accept every payment, with some days of the
// member's own spending to spare at the worst moment.
func (c career) limit(cushionDays float64) protocol.Amount {
	cushion := float64(c.spent) * cushionDays / float64(max(30, c.last-c.first+1))
	return protocol.Amount(min(float64(c.deepest)+cushion, float64(protocol.MaxAmount)))
}

// regions names each member's region. Members take the name that most of their partners have, ten times over.
func (t *Trace) regions() []int {
	partners, region := make([][]int, len(t.members)), make([]int, len(t.members))
	for _, p := range t.payments {
		partners[p.payer] = append(partners[p.payer], p.payee)
		partners[p.payee] = append(partners[p.payee], p.payer)
	}
	for n := range region {
		region[n] = n
	}
	for range 10 {
		for n := range region {
			count := map[int]int{}
			for _, partner := range partners[n] {
				count[region[partner]]++
			}
			for _, name := range slices.Sorted(maps.Keys(count)) {
				if count[name] > count[region[n]] {
					region[n] = name
				}
			}
		}
	}
	return region
}

// circles numbers the groups of members between which no payment passes.
func (t *Trace) circles() []int {
	leader := make([]int, len(t.members))
	for n := range leader {
		leader[n] = n
	}
	find := func(n int) int {
		for ; leader[n] != n; n = leader[n] {
			leader[n] = leader[leader[n]]
		}
		return n
	}
	for _, p := range t.payments {
		leader[find(p.payer)] = find(p.payee)
	}
	for n := range leader {
		leader[n] = find(n)
	}
	return leader
}
