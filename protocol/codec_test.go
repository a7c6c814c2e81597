package protocol

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

func numbers(values ...uint64) (b []byte) {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func TestEveryBoundHoldsToTheUnit(t *testing.T) {
	wide := func(c *codec.Codec) { codec.Number(c, new(uint64)) }
	amount := func(c *codec.Codec) { walkAmount(c, new(Amount)) }
	text := func(c *codec.Codec) { walkText(c, new(string), 3) }
	segment := func(c *codec.Codec) { new(Segment).walkPlace(c) }
	place := func(first, count uint64) []byte {
		return slices.Concat(numbers(1, first), make([]byte, 32), numbers(count))
	}
	action := func(c *codec.Codec) { new(Action).walk(c) }
	named := func(kind ActionKind, rest ...byte) []byte {
		return slices.Concat([]byte{byte(len(kind))}, []byte(kind), rest)
	}
	committee := append([]byte{1}, encode(new(Committee).walk)...)
	entry := func(c *codec.Codec) { new(Entry).walk(c) }
	payment := func(c *codec.Codec) { new(Payment).walkSpend(c) }
	posting := func(c *codec.Codec) { new(Posting).walk(c) }
	extension := func(c *codec.Codec) { new(Extension).walk(c) }
	for name, c := range map[string]struct {
		walk      func(*codec.Codec)
		good, bad []byte
		want      Code
	}{
		"a number":             {wide, numbers(codec.MaxNumber), numbers(codec.MaxNumber + 1), Malformed},
		"more than 64 bits":    {wide, numbers(1), append(slices.Repeat([]byte{0xff}, 10), 1), Malformed},
		"an account":           {func(c *codec.Codec) { codec.Number(c, new(AccountID)) }, numbers(math.MaxUint32), numbers(1 << 32), Malformed},
		"an amount":            {amount, numbers(uint64(MaxAmount)), numbers(uint64(MaxAmount) + 1), BadAmount},
		"a text's length":      {text, []byte("\x03abc"), []byte("\x04abcd"), TooLarge},
		"a control character":  {text, []byte("\x01a"), []byte("\x01\n"), Malformed},
		"a text's encoding":    {text, []byte("\x02é"), []byte("\x01\xe9"), Malformed},
		"reversed writing":     {text, []byte("\x03€"), []byte("\x03\u202e"), Malformed},
		"an empty root":        {func(c *codec.Codec) { walkRoot(c, new(Hash)) }, []byte{0}, append([]byte{1}, make([]byte, 32)...), Malformed},
		"a log's start":        {segment, place(1, 0), place(0, 0), Malformed},
		"a segment's length":   {segment, place(1, MaxSegmentEntries), place(1, MaxSegmentEntries+1), TooLarge},
		"an unknown action":    {action, named(Pause, 1), named("mint"), NewerVersion},
		"opening nothing":      {action, named(Pause, 1), named(OpenAccounts, 0), Malformed},
		"changing to nobody":   {action, named(ChangeCommittee, committee...), named(ChangeCommittee, 0), Malformed},
		"recovering to nobody": {action, named(Recover, append(committee, 0, 0, 0)...), named(Recover, 0, 0, 0, 0), Malformed},
		"a payee":              {entry, numbers(4, 0, math.MaxUint32), numbers(4, 0, 1<<32), Malformed},
		"no payee":             {entry, numbers(4, 0, 0), numbers(4, 0), Malformed},
		"no time":              {entry, numbers(4, 0, 0), numbers(4), Malformed},
		"an entry's time":      {entry, numbers(4, 2*maxEntryTime, 0), numbers(4, 2*maxEntryTime+2, 0), Malformed},
		"an empty note":        {entry, numbers(7, 0, 1, 0, 1, 1, 0), numbers(7, 0, 1, 0, 0, 0, 0), Malformed},
		"paying with entry 0":  {payment, numbers(1, 4, 0, 1, 1, 0), numbers(0, 4, 0, 1, 1, 0), Malformed},
		"paying a give-back":   {payment, numbers(1, 4, 0, 1, 1, 0), numbers(1, 5, 0, 1, 0), Malformed},
		"a transfer":           {posting, numbers(1, 1, 1, 0, 1, 'a', 0, 1, 0), numbers(1, 1, 1, 0, 1, 'a', 0, 0), BadAmount},
		"a transfer's name":    {posting, numbers(1, 1, 1, 0, 1, 'a', 0, 1, 0), numbers(1, 1, 1, 0, 1, '=', 0, 1), Malformed},
		"a field twice":        {extension, numbers(4, 1, 0, 2, 0), numbers(4, 1, 0, 1, 0), Malformed},
		"fields out of order":  {extension, numbers(4, 1, 0, 2, 0), numbers(4, 2, 0, 1, 0), Malformed},
		"a field with no tag":  {extension, numbers(2, 1, 0), numbers(2, 0, 0), Malformed},
		"a field cut short":    {extension, numbers(3, 1, 1, 9), numbers(3, 1, 2, 9), Malformed},
		"a padded tag":         {extension, []byte{3, 0x81, 1, 0}, []byte{3, 0x81, 0, 0}, Malformed},
	} {
		require.NoError(t, decode(c.good, c.walk), name)
		require.Equal(t, c.want, CodeOf(decode(c.bad, c.walk)), name)
	}
}

func TestAShortMessageCannotMakeItsReaderAllocate(t *testing.T) {
	var hashes []Hash
	err := decode(numbers(1000, 0), func(c *codec.Codec) { codec.List(c, &hashes, 1000, func(h *Hash, c *codec.Codec) { c.Fixed(h[:]) }) })
	require.EqualError(t, err, "cannot read the message: it is cut short")
	require.Nil(t, hashes)
}

func TestEveryVerdictCrossesTheWireAndExplainsItself(t *testing.T) {
	require.NoError(t, OK.Err())
	for _, v := range verdicts[1:] {
		var got Result
		require.NoError(t, decode(encode((&Result{Code: v.code}).walk), got.walk))
		if require.Equal(t, v.code, got.Code); v.code == Repeated { // which is no refusal
			require.NoError(t, got.Code.Err())
			continue
		}
		require.Equal(t, &Error{Code: v.code, Message: v.message}, got.Code.Err())
	}
	for _, later := range []uint64{uint64(len(verdicts)), 1000} {
		var got Result
		require.NoError(t, decode(numbers(later), got.walkVerdict))
		require.Equal(t, ErrNewer, got.Code.Err())
		require.Equal(t, numbers(later), encode(got.walkVerdict))
	}
	require.Equal(t, &Error{Code: Busy, Message: "busy"}, Busy.Err())
}

func TestAnEntryThatNoNodeWouldReadIsRefusedBeforeItIsSaved(t *testing.T) {
	ref := string(slices.Repeat([]byte("x"), MaxRefBytes))
	for i, c := range []struct {
		entry Entry
		want  Code
	}{
		{Entry{Amount: MaxAmount, Time: maxEntryTime, Ref: ref, Refund: SpendID{1, codec.MaxNumber}}, OK},
		{Entry{Amount: 1}, OK},
		{Entry{Amount: 1, Time: -1}, Malformed},
		{Entry{Amount: 1, Time: maxEntryTime + 1}, Malformed},
		{Entry{Amount: 1, Ref: ref + "x"}, TooLarge},
		{Entry{Amount: 1, Ref: "\n"}, Malformed},
		{Entry{Amount: 1, Refund: SpendID{1, codec.MaxNumber + 1}}, Malformed},
		{Entry{Amount: 1, Refund: SpendID{1, 0}}, Malformed},
		{Entry{Amount: 1, Refund: SpendID{0, 1}}, Malformed},
		{Entry{Amount: 1, Ref: ref, GrantedAt: codec.MaxNumber}, OK},
		{Entry{Amount: 1, GrantedAt: codec.MaxNumber + 1}, Malformed},
		{Entry{Amount: 1, GrantedAt: -1}, Malformed},
		{Entry{Amount: 1, GrantedAt: 1, Refund: SpendID{1, 1}}, Malformed},
	} {
		require.Equal(t, c.want, CodeOf(c.entry.Check()), "entry %d", i)
	}
}
