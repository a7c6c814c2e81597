package ledger

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestACheckpointKeepsEveryFieldOfEveryRow(t *testing.T) {
	roundTrip(t, (*account).walk)
	roundTrip(t, (*device).walk)
	roundTrip(t, (*spendSlot).walk)
	roundTrip(t, (*doneOrder).walk)
}

func TestACheckpointKeepsAFieldOfADeviceThatHasNoOther(t *testing.T) {
	var alone func(row *device, field reflect.Value)
	alone = func(row *device, field reflect.Value) {
		if field.Kind() == reflect.Struct {
			for i := range field.NumField() {
				alone(row, field.Field(i))
			}
			return
		}
		*row = device{tip: 1} // A head, a salt and a meter come only with a tip.
		fill(field, new(1))
		var read device
		require.NoError(t, codec.Decode(codec.Append(nil, row.walk), read.walk))
		require.Equal(t, *row, read)
	}
	row := new(device)
	alone(row, reflect.ValueOf(row).Elem())
}

// smallState has the reserve, and one account with a limit of 10 and one device.
func smallState() *Ledger {
	l := New(fixture.New("Test", 4).Charter)
	l.addDevice(device{account: l.addAccount(account{limit: 10, setLimit: 10, newest: 1}, "")}, "")
	return l
}

func restoreState(l *Ledger) (*Ledger, error) {
	var b bytes.Buffer
	fixture.Must(l.Snapshot().WriteTo(&b))
	return Restore(fixture.New("Test", 4).Charter, &b)
}

func TestACheckpointKeepsTheLedgersTotals(t *testing.T) {
	l := smallState()
	l.bylaws = append(l.bylaws, protocol.Bylaws{Rules: 1, Threshold: 3})
	l.epochIDs = append(l.epochIDs, protocol.ShortHash{21})
	clerk := protocol.Clerk{Name: "Kit", Key: protocol.PublicKey{15}, Limit: 16, Accounts: 17}
	inbox := []*note{{protocol.Note{
		Number: 1, ID: protocol.Hash{7}, Batch: protocol.ShortHash{2}, By: protocol.PublicKey{3}, Order: bytes.Repeat([]byte("order"), streamBuffer),
		Signatures: []protocol.Endorsement{{Key: protocol.PublicKey{4}, Signature: protocol.Signature{9}}},
		Withdrawn:  true, Decided: 5, Code: protocol.NoFunds, Account: 6,
	}, 8}}
	l.totals, l.outcome, l.limits, l.sweepAt = totals{4, 1, 2, 3, 7, 9, levy{protocol.Levy{Monthly: 10, Share: 11}, 12, 13, true}, trade{18, 19, 20, protocol.Breakdown{Sales: 21, Refunds: 22, Dues: 23, PaidOut: 24, WrittenOff: 25, MadeGood: -26}}, moveProgress{}, 27, 28, inbox, 14, clerk}, protocol.Hash{5}, 6, 8
	l.ceilings, l.voidings, l.freeSlot = ceilings{29, 30}, voidings{31, 32}, l.recent.add(spendSlot{})
	r := fixture.Must(restoreState(l))
	require.Equal(t, []any{l.totals, l.bylaws, l.epochIDs, l.outcome, l.limits, l.sweepAt, l.ceilings, l.voidings, l.freeSlot}, []any{r.totals, r.bylaws, r.epochIDs, r.outcome, r.limits, r.sweepAt, r.ceilings, r.voidings, r.freeSlot})
}

func TestACheckpointThatBreaksTheInvariantOrPointsNowhereIsRefused(t *testing.T) {
	for why, breaks := range map[string][]func(*Ledger){
		"the balances sum to 0.01":  {func(l *Ledger) { *l.balances.edit(1) = 1 }},
		"beyond its balance":        {func(l *Ledger) { *l.balances.edit(0), *l.balances.edit(1) = 11, -11 }},
		"but its devices have":      {func(l *Ledger) { l.devices.edit(1).escrow = 1 }},
		"more than it was granted":  {func(l *Ledger) { l.devices.edit(1).escrow, l.accounts.edit(1).escrow = -1, -1 }},
		"more than it was advanced": {func(l *Ledger) { l.accounts.edit(1).advanced = -1 }},
		"garbled": {
			func(l *Ledger) { l.balances.len-- },
			func(l *Ledger) { l.accountNames.len-- },
			func(l *Ledger) { l.deviceNames.len-- },
			func(l *Ledger) { l.accounts.edit(0).newest = 2 },
			func(l *Ledger) { l.devices.edit(1).older = 1 },
			func(l *Ledger) { l.devices.edit(0).account = 2 },
			func(l *Ledger) { l.devices.edit(1).offence = uint8(len(offences)) },
			func(l *Ledger) { l.devices.edit(1).recent = 1 },
			func(l *Ledger) { l.undated = []protocol.DeviceID{2, 1} },
			func(l *Ledger) { l.undatedSpends = []uint32{1, 0} },
		},
	} {
		for i, spoil := range breaks {
			l := smallState()
			spoil(l)
			_, err := restoreState(l)
			require.ErrorContains(t, err, why, i)
		}
	}
}

func TestANodeStopsRatherThanSignForAnAccountThatABugHasBroken(t *testing.T) {
	for name, touch := range map[string]func(*Ledger){
		"a device's command": func(l *Ledger) { l.execute(&protocol.Verified{Device: 1}) },
		"a new limit":        func(l *Ledger) { l.act(&protocol.Action{Kind: protocol.SetLimit, Account: 1, Amount: 20}, true) },
		"an advance":         func(l *Ledger) { l.lend(1, 1) },
	} {
		l := smallState()
		l.run(1, nil)
		l.devices.edit(1).escrow = 1
		require.Panics(t, func() { touch(l) }, name)
	}
}

func roundTrip[T comparable](t *testing.T, walk func(*T, *codec.Codec)) {
	var row, read T
	fill(reflect.ValueOf(&row).Elem(), new(1))
	b := codec.Append(nil, func(c *codec.Codec) { walk(&row, c) })
	require.Less(t, 10*len(b), maxRowBytes, "a number takes up to ten bytes")
	if walk(&read, codec.Reader(b)); read != row {
		t.Errorf("wrote %+v\nand read %+v", row, read)
	}
}

// fill gives each field within v a value other than zero.
func fill(v reflect.Value, next *int) {
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem() // which may be set, though unexported
	switch *next = *next%127 + 1; v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), next)
		}
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("text")
	default:
		v.Set(reflect.ValueOf(*next).Convert(v.Type()))
	}
}

func TestACheckpointOfManyBuffersIsReadBackAsItWasWritten(t *testing.T) {
	l := smallState()
	for i := range 20_000 {
		l.addAccount(account{recovery: protocol.PublicKey{byte(i)}, advanceCap: protocol.Amount(i)}, strings.Repeat("n", i%protocol.MaxNameBytes))
	}
	longest := func(id protocol.DeviceID) string {
		return strings.Repeat(string('a'+rune(id%26)), protocol.MaxLongNameBytes*min(int(id%50), 1))
	}
	for id := l.devices.len; id < 2000; id++ {
		l.addDevice(device{}, longest(id))
	}
	for restored, id := fixture.Must(restoreState(l)), protocol.DeviceID(2); id < 2000; id++ {
		require.Equal(t, longest(id), restored.deviceName(id))
	}
	l.waitingHeads.add(slices.Repeat([]waitingHead{{1}}, maxWaiting))
	var written, again bytes.Buffer
	fixture.Must(l.Snapshot().WriteTo(&written))
	require.Greater(t, written.Len(), 4*streamBuffer)
	fixture.Must(fixture.Must(restoreState(l)).Snapshot().WriteTo(&again))
	require.True(t, bytes.Equal(written.Bytes(), again.Bytes()))
}

func TestACheckpointKeepsWhichClaimsWereProved(t *testing.T) {
	l := smallState()
	first, second := claim{protocol.SpendID{Device: 1, Seq: 1}, 1}, claim{protocol.SpendID{Device: 1, Seq: 2}, 1}
	l.claims.add(metClaim{claim: first, amount: 1})
	l.provedClaims.add(l.claims.len)
	l.claims.add(metClaim{claim: second, amount: 1})
	made := fixture.Must(restoreState(l)).madeGood[1]
	require.Equal(t, []bool{false, true}, []bool{made[first].proved, made[second].proved})
}
