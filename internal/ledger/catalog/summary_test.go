package catalog

import (
	"reflect"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
)

// doNothing applies an entry that changes only the summary.
func (c *Catalog) doNothing() {
	c.Apply([]chain.Entry{{Position: c.Position() + 1}}, func(Change) {})
}

// Every release counts the same bytes towards a cut, or two of them would cut at different entries.
func TestOnlyTheDeletionOfTheLastSummaryCountsTowardsTheNextCut(t *testing.T) {
	const deletionBytes = 17
	c := open(t)
	for cut := range 2 {
		c.doNothing()
		c.cutNow()
		for edit := range 3 {
			c.doNothing()
			c.store.View(func(v *tables.View) {
				if v.Uncut() != deletionBytes {
					t.Errorf("after cut %d and edit %d, %d bytes have changed", cut, edit, v.Uncut())
				}
			})
		}
	}
}

func TestABackupAndAnAdoptedBranchHaveTheSummaryOfTheirLastEntryAndNotOfTheLastCut(t *testing.T) {
	c := open(t)
	c.doNothing()
	if err := c.Flush(); err != nil {
		t.Fatal(err)
	}
	branch, err := c.Branch(c.store.Saved()[0])
	if err != nil {
		t.Fatal(err)
	}
	branch.do(Command{Op: OpTick, Time: Time{ElapsedMs: 10_000}})
	want := branch.Summary()
	if err := c.Adopt(branch); err != nil {
		t.Fatal(err)
	}
	for name, got := range map[string]Summary{"the branch": c.Summary(), "its backup": copyOf(t, c).Summary()} {
		if got.Tick != 1 || !reflect.DeepEqual(got, want) {
			t.Errorf("%s has %+v, and not %+v", name, got, want)
		}
	}
}
