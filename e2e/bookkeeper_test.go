package e2e

import (
	"encoding/json"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
)

func TestABookkeeperReadsUntilTheKeyIsWithdrawn(t *testing.T) {
	w := sharedWorld(t)
	mill := w.member("mill", "0")
	w.member("shop", "100", "office")
	w.do("pay --device office %s 7", mill)
	w.do("sync --device office")
	const appoint = "bookkeeper appoint CHARTER --recovery shop.key --new books.key"
	w.do(appoint)
	w.do(appoint)
	w.equal("the balance", w.do("balance CHARTER --bookkeeper books.key").Balance, -7_00)
	w.says(w.text("statement CHARTER --bookkeeper books.key --csv"), "-7.00")
	w.says(w.text("balance --device office"), "bookkeeper's key")
	w.refused("not_allowed", "statement CHARTER --bookkeeper books.key --account %s", mill)
	w.refused("bad_key_file", "statement CHARTER --bookkeeper shop.key")
	w.refused("bad_recovery_key", "device add CHARTER --recovery books.key --device laptop")
	w.refused("file_exists", "bookkeeper appoint CHARTER --recovery shop.key --new shop.key")

	w.do("bookkeeper dismiss --device office")
	w.refused("file_exists", appoint)
	w.refused("not_allowed", "statement CHARTER --bookkeeper books.key")
}

func TestLong_AnAppointmentThatGotNoAnswerIsFinishedByRunningItAgain(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("shop", "100")
	const appoint = "bookkeeper appoint CHARTER --recovery shop.key --new %s"
	held := w.timesOut(noQuorum, appoint, "books.key")
	w.do(appoint, "books.key")
	w.deliver(held)
	w.do("balance CHARTER --bookkeeper books.key")

	w.timesOut(answersLost, appoint, "next.key")
	w.eventually("the next key to read", func() bool { return w.try("balance CHARTER --bookkeeper next.key").Error == "" })
	w.do("bookkeeper dismiss CHARTER --recovery shop.key")
	w.refused("file_exists", appoint, "next.key")
	w.refused("not_allowed", "balance CHARTER --bookkeeper next.key")
}

func TestAStatementTakesDatesAndACursorUnderEitherVersionOfTheRules(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: underRules1})
	mill := w.member("mill", "0")
	w.member("shop", "100", "office")
	read := func(flags string) (amounts []int, cursor string) {
		var page struct {
			Entries []entry
			Cursor  string
		}
		w.check(json.Unmarshal([]byte(w.text("statement --device office --json %s", flags)), &page))
		for _, e := range page.Entries {
			amounts = append(amounts, e.Amount/100)
		}
		return amounts, page.Cursor
	}
	pay := func(amounts ...int) {
		for _, amount := range amounts {
			w.do("pay --device office %s %d", mill, amount)
		}
		w.do("sync --device office")
	}
	_, start := read("")
	pay(1, 2, 3)
	pay(4, 5)
	date := func(days int) string { return time.Now().AddDate(0, 0, days).Format(time.DateOnly) }
	var cursor string
	var got []int
	for rules := 1; rules <= 2; rules++ {
		cursor = start
		for _, want := range []string{"[1 2]", "[3 4]", "[5]", "[]", "[]"} {
			got, cursor = read("--limit 2 --after " + cursor)
			w.equal("a page", got, want)
		}
		for flags, want := range map[string]string{
			"--from " + date(-1) + " --to " + date(1): "[1 2 3 4 5]", "--newest --limit 2 --to " + date(1): "[5 4]",
			"--from " + date(2): "[]", "--to " + date(-2): "[]", "--newest --from " + date(2): "[]", "--newest --to " + date(-2): "[]",
		} {
			got, _ = read(flags)
			w.equal(flags, got, want)
		}
		if rules == 1 {
			w.do("rules change STEWARD --to 2")
		}
	}
	pay(6)
	got, _ = read("--after " + cursor)
	w.equal("what is new", got, "[6]")
	w.refused("bad_cursor", "statement --device office --after %s", cursor[:len(cursor)-1])
	w.refused("bad_cursor", "statement CHARTER --recovery mill.key --after %s", cursor)
	w.refused("usage", "statement --device office --from 01/02/2027")
	w.refused("usage", "statement --device office --from %s --to %s", date(1), date(0))
}
