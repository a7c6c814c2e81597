package export

import (
	"bufio"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// A farm pays a shop 1.00 at the first moment of each of five days, and 0.01 at the last. Each time, a spend bounces too.
func TestAPeriodHasItsOwnDaysBetweenTheBalancesOfThose(t *testing.T) {
	coop := fixture.New("Test", 4)
	l, index := ledger.New(coop.Charter), fixture.Must(history.Open(vfs.NewMem(), "/index", nil, 10, slog.New(slog.DiscardHandler)))
	defer index.Close()
	var last protocol.Outcome
	apply := func(at protocol.Time, command []byte) {
		applied := l.Apply(l.Height()+1, at, coop.Verifier.VerifyAll([][]byte{command}))
		require.Equal(t, protocol.OK, applied.Results[0].Code)
		require.NoError(t, index.Add(&applied.Block, applied.Postings))
		last = applied.Outcome
	}
	apply(fixture.Founded, coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{
		{Name: "farm", Limit: 100_00, Devices: []protocol.Enrolment{{Key: fixture.Public("phone")}}}, {Name: "shop"},
	}}, fixture.Founded+1000))
	phone := &fixture.Log{Coop: coop, Device: 1, Key: fixture.Key("phone")}
	sync := func(at protocol.Time, entries ...protocol.Entry) {
		first := phone.Last() + 1
		phone.Add(entries...)
		apply(at, phone.Sync(first, phone.Last(), protocol.Request{Number: l.Height(), Demand: protocol.Demand{Want: 50_00}}))
	}
	sync(fixture.Founded)
	for day := 1; day <= 5; day++ {
		begins := time.Date(2027, time.February, day, 0, 0, 0, 0, time.UTC)
		sync(protocol.TimeOf(begins), fixture.Spend(2, 100), fixture.Spend(9, 7))
		sync(protocol.TimeOf(begins.AddDate(0, 0, 1))-1, fixture.Spend(2, 1), fixture.Spend(9, 7))
	}

	page := func(q protocol.Query) (*protocol.View, error) {
		switch q.Kind {
		case protocol.QueryBalances:
			return &protocol.View{Balances: fixture.Must(l.Balances(&q))}, nil
		case protocol.QueryPastBalances:
			return &protocol.View{Past: fixture.Must(index.PastBalances(t.Context(), &q))}, nil
		}
		return &protocol.View{Journal: fixture.Must(index.Journal(t.Context(), &q))}, nil
	}
	written := map[[2]string]string{}
	for _, c := range []struct {
		first, last      string
		spends           int
		opening, closing string
	}{
		{"", "", 20, "", "5.05"},
		{"2027-02-03", "2027-02-03", 4, "2.02", "3.03"},
		{"2027-02-02", "", 16, "1.01", "5.05"},
		{"", "2027-02-02", 8, "", "2.02"},
		{"2026-01-01", "2027-01-31", 0, "", "0.00"},
		{"2027-02-04", "", 8, "3.03", "5.05"},
	} {
		var text, firstForm strings.Builder
		days := fixture.Must(protocol.ParseDays(c.first, c.last))
		fixture.Must(render(&firstForm, coop.Roster, last, days, 0, page))
		books, err := render(&text, coop.Roster, last, days, secondForm, page)
		require.NoError(t, err)
		require.Equal(t, 2, books.Accounts)
		require.Equal(t, c.spends, strings.Count(text.String(), ") spend"), c)
		require.True(t, strings.HasSuffix(text.String(), fmt.Sprintf("%s  0 = %s\n", name(2), c.closing)), text.String())
		if c.opening != "" {
			require.Contains(t, text.String(), fmt.Sprintf("%s opening balances\n    %s  = -%s\n    %s  = %[3]s\n", c.first, name(1), c.opening, name(2)))
			require.Contains(t, firstForm.String(), fmt.Sprintf("%s opening balances\n    %s  -%s\n    %s  %[3]s\n", c.first, name(1), c.opening, name(2)))
		}
		if hledger, err := exec.LookPath("hledger"); err == nil {
			check := exec.Command(hledger, "-f", "-", "check", "--strict", "ordereddates")
			check.Stdin = strings.NewReader(text.String())
			said, err := check.CombinedOutput()
			require.NoError(t, err, string(said))
		}
		written[[2]string{c.first, c.last}] = text.String()
	}

	joined := exec.Command(testbin.Need(t, "hledger"), "-f", "-", "balance", "-N", name(2))
	joined.Stdin = strings.NewReader(written[[2]string{"", "2027-02-02"}] + written[[2]string{"2027-02-03", "2027-02-03"}] + written[[2]string{"2027-02-04", ""}])
	said, err := joined.CombinedOutput()
	require.NoError(t, err, string(said))
	require.Equal(t, []string{"5.05", name(2)}, strings.Fields(string(said)), "periods that follow each other count each payment once")
}

func TestARefundNamesWhatItRefunds(t *testing.T) {
	run := protocol.NewSegment(7, 3, protocol.Hash{}, []protocol.Entry{{To: 1, Amount: 5_00, Refund: protocol.SpendID{Device: 4, Seq: 2}}})
	for form, want := range map[int]string{0: "(7:3) spend  ;", secondForm: "(7:3) refund of 4:2  ;"} {
		var text strings.Builder
		r := renderer{out: bufio.NewWriter(&text), form: form}
		require.NoError(t, r.writePosting(&protocol.Posting{Account: 2, Accounts: 3, Run: run}))
		require.NoError(t, r.out.Flush())
		require.Contains(t, text.String(), want)
	}
}

// Each release verifies the other's journal by writing it again, and 2.0.0 writes all of a transfer's reference.
func TestAJournalWordsANamedSaleAsTheSecondReleaseDoes(t *testing.T) {
	for _, kind := range []protocol.Movement{protocol.MovedByMakingGood, protocol.MovedByRecouping} {
		var text strings.Builder
		r := renderer{out: bufio.NewWriter(&text)}
		require.NoError(t, r.writePosting(&protocol.Posting{Kind: kind, To: 1, Amount: 10_00, Ref: "2:1 sC4RWC4RWC4RWC4RW"}))
		require.NoError(t, r.out.Flush())
		require.Contains(t, text.String(), string(kind)+" 2 1 sC4RWC4RWC4RWC4RW  ; height")
	}
}
