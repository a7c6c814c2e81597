package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAStandingOrderIsPaidOnceBySyncsAndByTheServiceAndSaysIfItIsNot(t *testing.T) {
	w := sharedWorld(t)
	shop, mill := w.member("shop", "100", "till"), w.member("mill", "100", "office")
	w.do("sync --device till --want 5")
	const add = "standing add --device till --every month --id "
	w.refused("bad_schedule", add+"barn %s 60 --first 2020-01-01", mill)
	w.do(add+"barn %s 60 --ref rent", mill)
	w.says(w.text(add+"barn %s 60 --ref rent", mill), "Nothing was added")
	w.do(add+"field %s 50", mill)
	w.do(add+"later %s 1 --first 2199-01-31", mill)
	w.eventually("the committee's day to have begun", func() bool {
		var syncs sync.WaitGroup
		for range 3 {
			syncs.Go(func() { w.try("sync --device till") })
		}
		syncs.Wait()
		return w.do("sync --device till").Confirmed > 0
	})
	paid := w.balance("mill").Balance
	w.equal("whether just one was paid", paid == 60_00 || paid == 50_00, true)
	w.says(w.text("status --device till"), "Not paid yet", "could not get the credit")
	w.says(w.text("sync --device till --json"), "standing_unpaid", "over_grant")

	w.do("pay --device office %s 10", shop)
	w.do("sync --device office")
	w.do(add+"tractor %s 900", mill)
	s, cursor := w.service(""), ""
	w.eventually("the event", func() bool { return slices.Contains(s.hears(&cursor, 1), "standing.unpaid tractor") })
	w.eventually("the other order", func() bool { return w.balance("mill").Balance == 100_00 })
	w.says(w.text("standing cancel --device till tractor"), "barn", "2199-01-31")
	w.refused("unknown_standing_order", "standing cancel --device till tractor")
}

func TestAMemberIsToldThatStandingOrdersEndWithTheirDeviceAndWhatIsPaidAlready(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till", "laptop")
	mill := w.member("mill", "0")
	w.do("pay --device till %s 6 --fetch --timeout 1h", mill)
	w.says(w.refused("seems_repeated", "standing add --device till --every month --id barn %s 6", mill).Message, "--anyway")
	w.says(w.text("standing add --device till --every month --id barn %s 6 --anyway --json", mill), "paid_lately")
	w.says(w.text("device retire --device till"), `Its standing order "barn" has ended`)
	w.says(w.text("device add CHARTER --recovery shop.key --device new --replace all"), "standing orders")
}

func TestAStandingOrdersPaymentIsListedByTheFirstSyncThatSucceeds(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till")
	w.do("standing add --device till --every month --id barn %s 6", w.member("mill", "0"))
	w.eventually("the committee's day to have begun", func() bool {
		w.failsToPrint("sync --device till --json")
		return w.do("status --device till").Confirmed > 0
	})
	w.says(w.text("sync --device till"), `for the standing order "barn"`)
	require.NotContains(t, w.text("sync --device till"), "barn")
}

func TestEveryCommandsJSONTellsOfAnUnpaidStandingOrder(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till")
	mill := w.member("mill", "0")
	w.do("standing add --device till --every month --id barn %s 900", mill)
	w.eventually("the committee's day to have begun", func() bool { return strings.Contains(w.text("sync --device till --json"), "over_grant") })
	for _, command := range []string{
		"pay " + mill + " 1", "receipt 1", "request 5", "bills", "terms", "standing list", "status", "payments", "notices", "balance", "statement", "surrender", "account pause",
	} {
		said := w.text("%s --device till --json", command)
		var answer struct {
			Unpaid []struct{ ID string } `json:"standing_unpaid"`
		}
		require.NoError(t, json.NewDecoder(strings.NewReader(said)).Decode(&answer), said)
		assert.Len(t, answer.Unpaid, 1, command)
		assert.Equal(t, 1, strings.Count(said, "standing_unpaid"), command)
	}
	said, err := w.command("bills --device till none --json").Output()
	require.Error(t, err)
	w.says(string(said), "unknown_bill", "standing_unpaid")
}

func TestALostDevicesStandingOrderIsOfferedHoweverItsSuccessorJoined(t *testing.T) {
	w := sharedWorld(t)
	shop, mill := w.member("shop", "100", "phone", "laptop"), w.member("mill", "0")
	w.do("standing add --device phone --every month --id barn %s 6", mill)
	w.eventually("the committee's day to have begun", func() bool { return w.do("sync --device phone").Confirmed > 0 })
	w.do("sync --device laptop")
	w.says(w.text("standing list --device laptop"), "has standing orders of its own")
	w.do("device lost CHARTER --recovery shop.key %d", w.do("status --device phone").Device)
	w.says(w.text("sync --device laptop"), `had the standing order "barn"`, "nobody pays it now")
	w.try("sync --device phone")
	w.says(w.text("standing list --device phone"), "stopped")
	require.NotContains(t, w.text("standing list --device phone --json"), `"next"`)

	w.do("device add CHARTER --recovery shop.key --device till --replace all")
	s, cursor := w.service(""), ""
	w.eventually("the event", func() bool { return slices.Contains(s.hears(&cursor, 1), "standing.unpaid barn") })
	s.kill()
	w.says(w.text("standing list --device till"), "needs review")
	w.do("standing resume --device till barn")
	require.NotContains(t, w.text("sync --device till --json"), "barn")
	w.do("standing add --device till --every week --id field %s 1 --first 2199-01-31", mill)
	w.do("device retire --device till")

	w.do("account invite STEWARD --account %s --new invitation", shop)
	w.do("account accept CHARTER --device new --new second.key invitation")
	w.says(w.text("sync --device new --json"), "barn", "field", "needs_review", "from_device")
	w.equal("what the mill has had", w.balance("mill").Balance, 6_00)
}
