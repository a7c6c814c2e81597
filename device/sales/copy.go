package sales

import (
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An upgrade's first transaction gives the new table the row theCopy, and the first transaction after the upgrade deletes it.
// So a table with that row has nothing that the earlier format lacks.

// A CopyStage is what an upgrade finds in the new table's store.
type CopyStage int

const (
	NoRows CopyStage = iota
	BeingCopied
	InUse
)

// CopyStageOf returns NoRows if it fails.
func CopyStageOf(store ordered.Store) (stage CopyStage, err error) {
	err = store.View(func(r ordered.Reader) error {
		for first := range r.Ascend(nil, nil) {
			if stage = InUse; first[0] == theCopy {
				stage = BeingCopied
			}
			break
		}
		return nil
	})
	return stage, err
}

// EmptyCopy returns a table into which nothing has been copied yet.
func EmptyCopy() ordered.Store {
	store := ordered.Memory()
	_ = store.Update(func(w ordered.Writer) error { // only a bad key could fail it
		(&Table{store: w}).BeginCopy()
		return nil
	})
	return store
}

// BeginCopy marks the table as BeingCopied.
func (t *Table) BeginCopy() { t.store.Put([]byte{theCopy}, nil) }

// EndCopy marks it as InUse.
func (t *Table) EndCopy() { t.store.Delete([]byte{theCopy}) }

// A copying is one try to fill a table from the first format. It gathers steps, and runs some thousands in each transaction.
// Every try gathers the same steps in the same order, and passes over those that an earlier one has run.
type copying struct {
	*Old
	transact func(func(*Table)) error
	steps    []func(*Table)
	at       copyStep          // the next to be gathered
	dates    map[string]string // the wallet's, in milliseconds
	done     float64
	damaged  bool // something that cannot be fetched again could not be read

	// These are kept in theCopy.
	saved copyStep // the first that has not been run
	below Gap      // where the next line goes
}

// Steps are counted within parts, so that a try need not read a list which is copied already, and a damaged list moves no other's steps.
type copyStep struct{ part, step int }

const stepsInATransaction = 10_000

func (c *copying) walk(k *codec.Codec) {
	codec.Signed(k, &c.saved.part, &c.saved.step)
	codec.Signed(k, &c.below.next, &c.below.reached.Stamp.Height)
	codec.Signed(k, &c.below.reached.At)
}

func (c *copying) resume(store ordered.Store) {
	c.below.next = oldNumbers
	err := store.View(func(r ordered.Reader) error {
		if stored := r.Get([]byte{theCopy}); len(stored) > 0 {
			decode(stored, c.walk)
		}
		return nil
	})
	if err != nil {
		ordered.Abort(err)
	}
}

func (c *copying) nextPart() { c.at = copyStep{part: c.at.part + 1} }

// repeats reports whether an earlier try has run the next step.
func (c *copying) repeats() bool {
	return c.at.part < c.saved.part || c.at.part == c.saved.part && c.at.step < c.saved.step
}

func (c *copying) do(step func(*Table)) {
	if !c.repeats() {
		c.steps = append(c.steps, step)
	}
	if c.at.step++; len(c.steps) == stepsInATransaction {
		c.flush()
	}
}

func (c *copying) flush() {
	if c.Progress(c.done); !c.repeats() {
		c.saved = c.at
	}
	err := c.transact(func(t *Table) {
		for _, step := range c.steps {
			step(t)
		}
		if t.write([]byte{theCopy}, c.walk); c.damaged {
			t.store.Put([]byte{theUnseenLoss}, nil)
		}
	})
	if c.steps = nil; err != nil {
		ordered.Abort(err)
	}
}
