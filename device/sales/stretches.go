package sales

// DropConfirmed forgets a receipt's first stretches, which the ledger has confirmed, so that the next parcel can start after them.
// left is how many it lacks. The last always stays, since it marks the place for ConfirmedOf.
func (t *Table) DropConfirmed(q *Question, left int) {
	if s := t.get(q.key); s != nil && s.Receipt.Completed == q.completed {
		t.change(s, func() { t.dropStretches(s, max(left, 1)) })
	}
}
