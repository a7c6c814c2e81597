package protocol

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillAtRandom sets every field, known to this test or not, and leaves each at zero now and then.
func fillAtRandom(v reflect.Value, r *rand.Rand) {
	if r.IntN(4) == 0 {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fillAtRandom(v.Field(i), r)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 3, 3).Slice(0, r.IntN(4)))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fillAtRandom(v.Index(i), r)
		}
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("Mill " + []string{string(rune(r.IntN(0x80))), string([]byte{byte(r.Uint32())}), "Þórr\u2028", "and sons,"}[r.IntN(4)])
	case reflect.Int64:
		v.SetInt(int64(r.Uint64()) >> r.IntN(64))
	default:
		v.SetUint(r.Uint64() >> r.IntN(64))
	}
}

func TestAnUpdatesAccountIsWrittenExactlyAsJSONWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var v AccountView
		fillAtRandom(reflect.ValueOf(&v).Elem(), r)
		want, err := json.Marshal(&v)
		require.NoError(t, err)
		require.Equal(t, string(want), string(v.appendJSON(nil)))
	}
}

func BenchmarkAccountJSON(b *testing.B) {
	d := DeviceView{Device: 812_345, Name: "Phone", Tip: 312, Used: 1.8e12, Escrow: 700_000, Cap: MaxAmount, Expires: 1.9e12, Claimable: 2e12}
	v := &AccountView{Account: 654_321, Name: "Ada Thorne", Height: 91_234, Time: 1.8e12, Balance: -12_345, Limit: 2e6, Devices: []DeviceView{d, d}}
	b.Run("Marshal", func(b *testing.B) {
		for b.Loop() {
			_, _ = json.Marshal(v)
		}
	})
	b.Run("appendJSON", func(b *testing.B) {
		for room := make([]byte, 0, 2048); b.Loop(); {
			v.appendJSON(room)
		}
	})
}
