package member

import (
	"encoding/json"
	"slices"

	"ferrowmere.coop/tallyline/device/sales"
)

// A sync can fail after it has paid standing orders. A program that lists those payments keeps them until it has done so.

var untoldMemo = []byte("untold instalments")

// KeepUntold adds some to those that have yet to be listed, and returns them all. If the table fails, it returns the new ones.
func (a Account) KeepUntold(paid []Instalment) (all []Instalment) {
	all = paid
	a.editUntold(func(kept []Instalment) []Instalment {
		all = append(without(kept, paid), paid...)
		return all
	})
	return all
}

// ToldInstalments notes that some have been listed. If the table fails, they are listed again.
func (a Account) ToldInstalments(told []Instalment) {
	a.editUntold(func(kept []Instalment) []Instalment { return without(kept, told) })
}

func without(list, some []Instalment) []Instalment {
	seqs := map[uint64]bool{}
	for _, one := range some {
		seqs[one.Seq] = true
	}
	return slices.DeleteFunc(list, func(one Instalment) bool { return seqs[one.Seq] })
}

func (a Account) editUntold(edit func([]Instalment) []Instalment) {
	_ = a.edit(func(t *sales.Table) { // the payments stand without it
		var kept []Instalment
		_ = json.Unmarshal(t.Memo(untoldMemo), &kept) // there is usually no memo
		if now := edit(kept); len(now) != len(kept) {
			memo, _ := json.Marshal(now) // it has nothing that JSON cannot hold
			t.KeepMemo(untoldMemo, memo)
		}
	})
}
