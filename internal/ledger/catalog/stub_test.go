package catalog

import (
	"math/rand/v2"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAVersionFallsBackOverWhateverWasErasedButNeverOverADeletion(t *testing.T) {
	const name = "b/map"
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := open(t)
		c.do(BeginFormat(Format4, 0))
		var history []object.Record
		for range 40 {
			for range random.IntN(5) {
				c.do(Command{})
			}
			c.do(Command{Op: OpPublish, ID: NewRequestID(), Record: object.Record{Name: name, Deleted: random.IntN(8) == 0}})
			newest, _ := c.Newest(name)
			history = append(history, newest)
		}
		for _, i := range random.Perm(len(history) - 1) {
			c.do(Command{Op: OpErase, ID: NewRequestID(), Record: history[i]})
			for j := range history {
				checkFallback(t, c, history[:j+1])
			}
		}
	}
}

// checkFallback compares the catalogue's fallback for the last of a name's versions with a walk through all that it ever had.
func checkFallback(t *testing.T, c *Catalog, history []object.Record) {
	t.Helper()
	last := history[len(history)-1]
	rec, kept := c.At(last.Name, last.Version)
	if !kept || rec.Deleted {
		return
	}
	var want, got [2]object.Version
	for i := len(history) - 2; i >= 0 && !history[i].Deleted; i-- {
		if _, kept := c.At(last.Name, history[i].Version); kept {
			want = [2]object.Version{history[i].Version, history[i+1].Version}
			break
		}
	}
	previous, replacedAt := rec.Fallback()
	if older, kept := c.At(last.Name, previous); kept && !older.Deleted {
		got = [2]object.Version{previous, replacedAt}
	}
	if got != want {
		t.Fatalf("version %d falls back on %v, want %v", rec.Version, got, want)
	}
}
