package member_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

var stories = flag.Uint64("stories", 20, "how many random stories to play")

// Besides the audit of each step: no receipt is good twice, and each device's history ends up as the ledger's.
func TestRandomStories(t *testing.T) {
	for seed := range *stories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &storyteller{world: newWorld(t), dice: rand.New(rand.NewPCG(seed, 0)), good: map[string]bool{}}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(r.told, "\n"))
				}
			}()
			for _, line := range []string{"open shop 500.00 till gate", "open ana 500.00 phone tablet", "open ben 500.00 cheat", "cheat copied as twin"} {
				r.tell(line)
			}
			r.tell("till window", r.pick("-1", "3", "0"))
			r.tell("phone clock", r.pick("0s", "0s", "-2h", "900h"))
			for n := range 120 {
				if n == 40 && seed%2 == 0 {
					r.tell("backup")
				} else if n == 80 && seed%2 == 0 {
					r.tell("restore")
				}
				r.anyStep(fmt.Sprint(n))
			}
			r.conclude()
		})
	}
}

type storyteller struct {
	*world
	dice              *rand.Rand
	asked, paid, told []string
	good              map[string]bool
}

func (r *storyteller) pick(words ...string) string { return words[r.dice.IntN(len(words))] }

// recent picks one of the last few, but sometimes any.
func (r *storyteller) recent(names []string) string {
	return r.pick(append([]string{r.pick(names...)}, names[max(0, len(names)-3):]...)...)
}

func (r *storyteller) tell(words ...string) string {
	line := strings.Join(words, " ")
	r.told = append(r.told, line)
	said := r.play(strings.Fields(line))
	r.told[len(r.told)-1] += " => " + said
	require.NotRegexp(r, "corrupt_log|failed|unavailable", said)
	return said
}

func (r *storyteller) anyStep(name string) {
	seller, payer, amount := r.pick("till", "till", "gate"), r.pick("phone", "phone", "tablet", "tablet", "cheat", "twin"), r.pick("1.00", "2.00", "3.00")
	switch roll := r.dice.IntN(20); {
	case roll < 2 || len(r.asked) == 0:
		r.tell(seller, "requests", amount, r.pick("", "", "printed"), "as", name)
		r.asked = append(r.asked, name)
	case roll < 7 || len(r.paid) == 0:
		if r.tell(payer, "pays", r.pick("shop", r.recent(r.asked), r.recent(r.asked)), amount, "as", name) == "" {
			r.paid = append(r.paid, name)
		}
	case roll < 12:
		receipt := r.recent(r.paid)
		if said := r.tell(seller, "takes", receipt, r.pick("", "for "+r.recent(r.asked))); slices.Contains([]string{"good", "partial", "surplus", "unasked"}, strings.Fields(said)[0]) {
			require.False(r, r.good[receipt], "it is good twice")
			r.good[receipt] = true
		}
	case roll < 13:
		r.tell(seller, "notices", r.recent(r.asked))
	case roll < 15:
		r.tell(seller, "refunds", r.recent(r.paid), r.pick("", "0.50"))
	case roll < 19:
		r.tell(r.pick(seller, payer), "syncs")
	default:
		r.tell("wait", r.pick("1m", "1h", "200h"))
	}
}

func (r *storyteller) conclude() {
	for range 3 {
		for _, name := range []string{"phone", "tablet", "cheat", "twin", "till", "gate"} {
			r.tell(name, "syncs")
		}
	}
	for _, name := range []string{"till", "gate"} {
		if strings.Contains(r.tell(name, "syncs"), "_") { // a loss has left it with spends that wait
			continue
		}
		var sum protocol.Amount
		left := map[protocol.SpendID]protocol.Amount{}
		for _, receipt := range r.receipts {
			left[receipt.Payment.ID()] = max(left[receipt.Payment.ID()], receipt.Payment.Entry.Amount)
		}
		for _, p := range r.search(r.phones[name], true) {
			if p.Status == sales.Confirmed && p.Incoming {
				sum += p.Amount
			} else if p.Status == sales.Confirmed {
				sum, left[p.RefundOf] = sum-p.Amount, left[p.RefundOf]-p.Amount
				require.False(r, p.Refund && left[p.RefundOf] < 0, "%v is refunded twice", p.RefundOf)
			}
		}
		require.Equal(r, r.tell("balance shop"), sum.String(), name)
	}
}
