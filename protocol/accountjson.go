package protocol

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"strings"
)

// Three nodes write an account for every update, and json.Marshal took over 1% of their time. This file writes the very same
// bytes, which nodes of every release must sign alike. A test compares the two, so it fails if a new field is left out here.

// A jsonObject is the bytes so far. Each field is followed by a comma, which end takes back.
type jsonObject []byte

func (o jsonObject) key(name string) jsonObject {
	return append(append(append(o, '"'), name...), '"', ':')
}

func (o jsonObject) end(bracket byte) jsonObject {
	if o[len(o)-1] == ',' {
		o = o[:len(o)-1]
	}
	return append(o, bracket, ',')
}

// number and the other fields are left out if they are zero, unless always is set.
func (o jsonObject) number(name string, n int64, always bool) jsonObject {
	if n == 0 && !always {
		return o
	}
	return append(strconv.AppendInt(o.key(name), n, 10), ',')
}

func (o jsonObject) count(name string, n uint64, always bool) jsonObject {
	if n == 0 && !always {
		return o
	}
	return append(strconv.AppendUint(o.key(name), n, 10), ',')
}

func (o jsonObject) flag(name string, set, always bool) jsonObject {
	if !set && !always {
		return o
	}
	return append(strconv.AppendBool(o.key(name), set), ',')
}

func (o jsonObject) text(name, s string, always bool) jsonObject {
	if s == "" && !always {
		return o
	} else if strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' || strings.ContainsRune(`"\<>&`, r) }) {
		quoted, _ := json.Marshal(s) // any string can be
		return append(append(o.key(name), quoted...), ',')
	}
	return append(append(append(o.key(name), '"'), s...), '"', ',')
}

func (o jsonObject) bytes(name string, b []byte) jsonObject {
	return append(hex.AppendEncode(append(o.key(name), '"'), b), '"', ',')
}

func (v *AccountView) appendJSON(b []byte) []byte {
	o := append(jsonObject(b), '{').key("account")
	o = append(strconv.AppendUint(append(o, '"'), v.Account.number(), 10), '"', ',')
	o = o.text("name", v.Name, true).text("member_no", v.MemberNo, false).bytes("origin", v.Origin[:]).count("height", v.Height, true).
		number("time", int64(v.Time), true).number("balance", int64(v.Balance), true).number("limit", int64(v.Limit), true).
		number("set_limit", int64(v.SetLimit), true).number("escrow", int64(v.Escrow), true).number("free", int64(v.Free), true).
		number("held", int64(v.Held), true).number("advanced", int64(v.Advanced), true).number("advance_cap", int64(v.AdvanceCap), true).
		number("lendable", int64(v.Lendable), true).flag("vacant", v.Vacant, false).number("dues_owed", int64(v.DuesOwed), false).
		flag("bookkeeper", v.Bookkeeper, false).flag("sales_only", v.SalesOnly, false).flag("closed", v.Closed, false).
		flag("paused", v.Paused, true).flag("suspended", v.Suspended, true).bytes("recovery", v.Recovery[:]).flag("invited", v.Invited, false)
	if o = o.key("devices"); v.Devices == nil {
		o = append(o, "null,"...)
	} else {
		o = append(o, '[')
		for i := range v.Devices {
			o = v.Devices[i].appendJSON(o)
		}
		o = o.end(']')
	}
	if len(v.OldTills) > 0 {
		tills, _ := json.Marshal(v.OldTills) // they are numbers
		o = append(append(o.key("old_tills"), tills...), ',')
	}
	o = o.end('}')
	return o[:len(o)-1]
}

func (d *DeviceView) appendJSON(o jsonObject) jsonObject {
	o = append(o, '{').count("device", uint64(d.Device), true).text("name", d.Name, true).bytes("key", d.Key[:]).count("tip", d.Tip, true).
		number("used", int64(d.Used), false).number("escrow", int64(d.Escrow), true).number("cap", int64(d.Cap), true).
		number("want", int64(d.Want), true).number("expires", int64(d.Expires), true).flag("held", d.Held, true).
		number("claimable", int64(d.Claimable), true).number("owed", int64(d.Owed), false).number("given_back", int64(d.GivenBack), false).
		flag("heavy", d.Heavy, false).flag("main", d.Main, true).flag("receive_only", d.ReceiveOnly, false).flag("lost", d.Lost, true).
		number("turn_ends", int64(d.TurnEnds), false).text("barred", string(d.Barred), false).count("barred_at", d.BarredAt, false)
	if d.Memo != (MemoMark{}) {
		if o = append(o.key("memo"), '{').count("number", d.Memo.Number, true); d.Memo.Hash != (ShortHash{}) {
			o = o.bytes("hash", d.Memo.Hash[:])
		}
		o = o.end('}')
	}
	return o.end('}')
}
