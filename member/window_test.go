package member_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// twins are two worlds that play the same steps. In one the devices drop no row, and in the other every row that they may.
type twins struct {
	endless, tiny *world
	told          []string
}

func newTwins(t *testing.T) *twins {
	both := &twins{endless: newWorld(t), tiny: newWorld(t)}
	both.endless.newWindow, both.tiny.newWindow = math.MaxInt, -1
	return both
}

// play holds the two to the same answer. A device may refuse a step that needs a row which it has dropped, and its twin then leaves that step out.
func (both *twins) play(s step) (said string) {
	said = both.tiny.play(s)
	both.told = append(both.told, strings.Join(s, " ")+" => "+said)
	if p := both.tiny.phones[s[0]]; p != nil && fixture.Must(p.Device.Statement()).Floor.At != 0 {
		switch {
		case s[1] == "pays" && !slices.Contains(s, "online") && said == string(protocol.Unavailable),
			s[1] == "refunds" && said == string(device.NoReceipt), s[1] == "takes" && said == "already_received":
			return said
		case (s[1] == "lists" || s[1] == "shows") && !slices.Contains(s, "online"): // these say what the table has
			return said
		}
	}
	// Bills that are paid at once come in the order of their random references.
	require.ElementsMatch(both.tiny, strings.Split(both.endless.play(s)+" ", "bill "), strings.Split(said+" ", "bill "), strings.Join(both.told, "\n"))
	return said
}

func TestTheTranscriptsHaveTheSameAnswersWithATinyWindow(t *testing.T) {
	for _, file := range fixture.Must(filepath.Glob("testdata/*.txt")) {
		for _, story := range strings.Split("\n"+string(fixture.Must(os.ReadFile(file))), "\n# ")[1:] {
			title, steps, _ := strings.Cut(story, "\n")
			if !strings.Contains(steps, "00h") && !strings.Contains(steps, "0h\n") || strings.Contains(steps, " window ") { // no row gets old enough, or it sets its own
				continue
			}
			t.Run(filepath.Base(file)+"/"+title, func(t *testing.T) {
				t.Parallel()
				both := newTwins(t)
				for line := range strings.Lines(steps) {
					line, _, _ = strings.Cut(line, "//")
					if step, _, _ := strings.Cut(line, "=>"); strings.TrimSpace(step) != "" {
						both.play(strings.Fields(step))
					}
				}
			})
		}
	}
}

func TestRandomBillsHaveTheSameAnswersWithATinyWindow(t *testing.T) {
	for seed := range *stories / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			both, dice := newTwins(t), rand.New(rand.NewPCG(seed, 1))
			pick := func(words ...string) string { return words[dice.IntN(len(words))] }
			tell := func(words ...string) string { return both.play(strings.Fields(strings.Join(words, " "))) }
			for _, line := range []string{"open shop 900.00 till", "open ana 900.00 phone tablet", "till listens", "phone listens"} {
				tell(line)
			}
			var bills, paid []string
			for n := range 100 {
				name, payer := fmt.Sprint("n", n), pick("phone", "tablet")
				switch roll := dice.IntN(20); {
				case roll < 2 || len(bills) == 0:
					tell("till bills 3.00 named", name, "as", name)
					tell("wait 1s") // or their order is by chance
					bills = append(bills, name)
				case roll < 8:
					if tell(payer, "pays", pick(bills...), pick("1.00", "2.00", "3.00"), pick("", "online"), "as", name) == "" {
						paid = append(paid, name)
					}
				case roll < 10 && len(paid) > 0:
					tell("till refunds", pick(paid...), pick("", "0.50"), pick("", "discount"))
				case roll < 13:
					bill := pick(bills...)
					tell("till finds", bill, "as", bill+"rest")
					if both.tiny.requests[bill+"rest"].Amount > 0 {
						both.tiny.requests[bill], both.endless.requests[bill] = both.tiny.requests[bill+"rest"], both.endless.requests[bill+"rest"]
					}
				case roll < 15:
					tell(pick("till", "phone"), pick("tells", "awaits"))
				case roll < 18:
					tell(pick("till", payer), "syncs")
				default:
					for _, line := range []string{"phone syncs", "tablet syncs", "till syncs", "phone syncs", "wait 340h", "phone syncs", "tablet syncs", "till syncs"} {
						tell(line)
					}
				}
			}
		})
	}
}

// longPaid has the tablet pay q, and the phone drop that payment.
func (w *world) longPaid() {
	w.household()
	require.Equal(w, "0", w.plays("phone window -1", "tablet pays q", "tablet syncs", "phone listens", "phone syncs", "wait 400h", "phone syncs", "phone lists"))
}

func TestWhatACheckHasFoundOutlastsTheRowsThatAreDroppedMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.longPaid()
	draft := w.askedPatiently("phone")
	require.NoError(t, w.phones["phone"].Device.Edit((*sales.Table).Tidy))
	fixture.WantCode(t, w.payAsked("phone", draft), device.AlreadyPaid)
}

func TestACheckThatReliedOnRowsDoesNotPayOnceTheyAreDropped(t *testing.T) {
	w := newWorld(t)
	w.household()
	w.plays("phone window -1", "tablet pays q", "tablet syncs", "phone syncs", "wait 400h")
	draft := w.askedPatiently("phone")
	require.Equal(t, "0", w.plays("phone syncs", "phone lists"))
	fixture.WantCode(t, w.payAsked("phone", draft), protocol.Unavailable)
	require.Equal(t, "already_paid", w.plays("phone pays q online"))
}

func TestARequestWhoseReferenceHasNoDateIsCheckedBeyondTheWindow(t *testing.T) {
	for _, date := range []string{"&at=", "&unknown="} {
		w := newWorld(t)
		w.household()
		q := w.requests["q"]
		q.Text = strings.NewReplacer(q.Reference, "invoice-17", "&at=", date, "?check=", "?unchecked=").Replace(q.Text)
		w.requests["q"] = q
		require.Equal(t, "0", w.plays("phone window -1", "tablet pays q online", "phone syncs", "wait 400h", "phone syncs", "phone lists"))
		require.Equal(t, "unavailable", w.plays("phone pays q"))
		require.Equal(t, "already_paid", w.plays("phone pays q online"))
	}
}

func TestARefundKeepsItsBillAfterBothPaymentsHaveLeftTheWindow(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 till", "open ana 100.00 phone", "till window -1", "till bills 9.00 named invoice-17 as q", "phone pays q online as r", "till syncs", "till refunds r 2.00", "till syncs")
	require.Equal(t, "0", w.plays("wait 400h", "till syncs", "till lists"))
	till := w.phones["till"]
	page, _, err := client.New(w.live.Founding, w.nodes(), client.Options{}).Lines(t.Context(), till.Device, sales.Gap{Top: w.live.Height()})
	require.NoError(t, err)
	require.Len(t, page.Lines, 2)
	for _, line := range page.Lines {
		require.Equal(t, "invoice-17", fixture.Must(device.FromTable(till.Device, func(t *sales.Table) sales.Purpose { return t.PurposeOf(&line) })).Bill)
	}
}

func (w *world) askedPatiently(name string) member.Draft {
	p := w.phones[name]
	draft := fixture.Must(p.Read(w.requests["q"].Text))
	draft.Patience = time.Hour
	require.True(w, p.Ask(w.Context(), w.client(), &draft))
	return draft
}
