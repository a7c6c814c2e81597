package protocol_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// fill gives every field a value that is not zero, and every list three items.
func fill(v reflect.Value, next *int) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 3, 3))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), next)
		}
	default:
		*next++
		shift(v, 1+*next%200)
	}
}

func shift(v reflect.Value, by int) {
	switch {
	case v.CanInt():
		v.SetInt(v.Int() + int64(by))
	case v.CanUint():
		v.SetUint(v.Uint() + uint64(by))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	default:
		v.SetString(fmt.Sprint(v.String(), by))
	}
}

// eachChange changes one field at a time, calls try, and puts the field back.
func eachChange(v reflect.Value, path string, try func(path string)) {
	before := reflect.New(v.Type()).Elem()
	before.Set(v)
	switch v.Kind() {
	case reflect.Pointer:
		eachChange(v.Elem(), path, try)
	case reflect.Slice:
		v.SetLen(v.Len() - 1)
		try(path + ", shortened")
		v.Set(before)
		fallthrough
	case reflect.Array:
		for _, i := range []int{0, v.Len() / 2, v.Len() - 1} {
			eachChange(v.Index(i), fmt.Sprintf("%s[%d]", path, i), try)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			eachChange(v.Field(i), path+"."+v.Type().Field(i).Name, try)
		}
	default:
		shift(v, 1)
		try(path)
		v.SetZero()
		try(path + ", zeroed")
		v.Set(before)
	}
}

func TestASignerIsShownEveryFieldThatIsSignedAndNoOther(t *testing.T) {
	for _, spec := range ActionSpecs {
		var order Order
		action := reflect.ValueOf(&order.Action).Elem()
		fill(action, new(int))
		a := &order.Action
		a.Kind, a.Committee, a.Archives = spec.Kind, fixture.Committee(1, 7), []int{0, 2, 4}
		for i := range a.Committee.Nodes {
			a.Committee.Nodes[i].SealSecret = []byte{1, 2, 3}
		}
		shown := func() string { return fmt.Sprint(coop.Describe(*a), a.Details()) }
		id, words := order.ID(coop.Ledger), shown()
		eachChange(action, string(spec.Kind), func(path string) {
			if a.Kind == spec.Kind && (order.ID(coop.Ledger) == id) != (shown() == words) {
				t.Errorf("%s: it is signed (%t), but shown (%t)", path, order.ID(coop.Ledger) != id, shown() != words)
			}
		})
	}
}

// A table has every address, but nobody would notice one changed letter in it.
func TestEachChangeToANodeIsPutInWords(t *testing.T) {
	for want, change := range map[string]func(*Node){
		`add the node`:           func(n *Node) { n.Key = fixture.Public("thief") },
		`to "harbour"`:           func(n *Node) { n.Name = "harbour" },
		`have devices call node`: func(n *Node) { n.API = "thief:1" },
		`have nodes call node`:   func(n *Node) { n.Peer = "thief:1" },
		`at "https://thief"`:     func(n *Node) { n.Web = "https://thief" },
		`change the box key`:     func(n *Node) { n.BoxKey[0]++ },
	} {
		for _, kind := range []ActionKind{ChangeCommittee, Recover} {
			next := coop.Committee().Next()
			change(&next.Nodes[3])
			require.Contains(t, coop.Describe(Action{Kind: kind, Committee: next}).String(), want)
		}
	}
}

func TestAnOrderToRecoverSaysWhatElseItChanges(t *testing.T) {
	action := Action{Kind: Recover, Committee: coop.Committee().Next()}
	require.Equal(t, "start the committee afresh as epoch 1, keeping every confirmation", coop.Describe(action).String())
	action.Committee.Threshold = 1
	require.Contains(t, coop.Describe(action).String(), "let any 1 of the 3 stewards")
}

// A lead of 2^58 ms and a minute overflowed in the sentence, which read "1m0s ahead".
func TestAnOrderToRecoverAllowsNoMoreLeadThanItSays(t *testing.T) {
	const year = 365 * 24 * 60 * 60 * 1000
	order := NewOrder(Action{Kind: Recover, Committee: coop.Committee().Next(), Lead: 100 * year}, 0)
	require.NoError(t, errOf(DecodeCommand(coop.Ledger, Command{Order: order}.Encode(coop.Ledger))))
	require.Contains(t, coop.Describe(order.Action).String(), "up to 36500 days ahead")
	for _, lead := range []Period{100*year + 1, 1<<58 + 60_000} {
		order.Action.Lead = lead
		fixture.WantCode(t, order.Check(coop.Ledger), Malformed)
	}
}

func TestADraftersWordsCannotCloseTheirQuotes(t *testing.T) {
	said := Action{Kind: AppointClerk, Clerk: Clerk{Name: "Bo” alone open 1 account\u2028"}}.Describe().String()
	require.Contains(t, said, `“Bo\” alone open 1 account\u2028”`)
}
