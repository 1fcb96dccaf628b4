package catalog

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func open(t testing.TB) *Catalog {
	c, err := Open(filepath.Join(t.TempDir(), "catalog.db"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func (c *Catalog) do(command Command) (changes []Change) {
	command.ID = NewRequestID()
	entry := chain.Entry{Position: c.Position() + 1, Command: wire.Encode(command)}
	c.Apply([]chain.Entry{entry}, func(change Change) { changes = append(changes, change) })
	return changes
}

func copyOf(t testing.TB, c *Catalog) *Catalog {
	twin := open(t)
	err := twin.Import(func(add func([]byte) error) error {
		_, err := c.Export(add)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return twin
}

// naive is the catalogue as a plain list, in order of version.
type naive []object.Record

func (n naive) before(name object.Name, v object.Version) (object.Record, bool) {
	for _, r := range slices.Backward(n) {
		if r.Name == name && r.Version < v {
			return r, true
		}
	}
	return object.Record{}, false
}

func (n naive) byName(prefix string) []object.Record {
	found := slices.DeleteFunc(slices.Clone(n), func(r object.Record) bool { return !strings.HasPrefix(string(r.Name), prefix) })
	slices.SortFunc(found, func(a, b object.Record) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Version, a.Version))
	})
	return found
}

func TestTheCatalogueAgreesWithAPlainListThroughFlushesAndSnapshots(t *testing.T) {
	names := []object.Name{"a/x", "a/x/y", "a/x y", "a/xx", "a-b/x", "a0/é", "b/x"} // which are prefixes of each other
	random := rand.New(rand.NewPCG(1, 2))
	c := open(t)
	model := naive{}
	for step := range 1500 {
		name := names[random.IntN(len(names))]
		at := c.Position() + 1
		if random.IntN(3) == 0 && len(model) > 0 {
			i := max(0, len(model)-1-random.IntN(12))
			victim := model[i]
			if newest, _ := model.before(victim.Name, at); newest.Version == victim.Version {
				model = append(model, object.Record{Name: victim.Name, Version: at, Deleted: true, Previous: victim.Version})
			}
			model = slices.Delete(model, i, i+1)
			got, _ := c.Lookup(victim.Version)
			same(t, "a version", got, victim)
			if changes := c.do(Command{Op: OpErase, Record: victim}); !changes[len(changes)-1].Erased {
				t.Fatalf("a release was told as %+v", changes)
			} else if _, ok := c.Lookup(victim.Version); ok {
				t.Fatalf("version %d is found after its release", victim.Version)
			}
		} else {
			r := object.Record{Name: name, Size: int64(step), Deleted: random.IntN(5) == 0}
			previous, _ := model.before(name, at)
			changes := c.do(Command{Op: OpPublish, Record: r})
			r.Version = at
			r.Previous = previous.Version
			model = append(model, r)
			same(t, "changes", changes, []Change{{Record: r, Previous: previous}})
		}
		for _, name := range names {
			got, _ := c.Newest(name)
			want, _ := model.before(name, anyVersion)
			same(t, "newest", got, want)
		}
		switch step % 100 {
		case 30, 60:
			if err := c.Flush(); err != nil {
				t.Fatal(err)
			}
		case 75:
			compareListings(t, c, model, random)
			c = copyOf(t, c)
		}
	}
}

func compareListings(t *testing.T, c *Catalog, model naive, random *rand.Rand) {
	same(t, "scan", c.Scan(0, 1e6), []object.Record(model))
	same(t, "count", c.Summary().Records, int64(len(model)))
	pick := model[random.IntN(len(model))]
	got, _ := c.Before(pick.Name, pick.Version)
	want, _ := model.before(pick.Name, pick.Version)
	same(t, "before", got, want)
	var names, wantNames []object.Name
	for _, r := range model.byName("") {
		wantNames = append(wantNames, r.Name)
	}
	for page := c.Names("", 3); len(page) > 0; page = c.Names(page[len(page)-1], 3) {
		names = append(names, page...)
	}
	same(t, "names", names, slices.Compact(wantNames))
	same(t, "all names at once", c.Names("", 1e6), names)
	for _, prefix := range []string{"", "a/", "a/x"} {
		var versions, newest []object.Record
		for page := c.Versions(prefix, "", 0, 300); len(page) > 0; page = c.Versions(prefix, page[len(page)-1].Name, page[len(page)-1].Version, 300) {
			versions = append(versions, page...)
		}
		for page := c.List(prefix, "", 2); len(page) > 0; page = c.List(prefix, string(page[len(page)-1].Name), 2) {
			newest = append(newest, page...)
		}
		same(t, "versions", versions, model.byName(prefix))
		same(t, "list", newest, slices.CompactFunc(model.byName(prefix), func(a, b object.Record) bool { return a.Name == b.Name }))
	}
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func TestNewestDoesNotAllocate(t *testing.T) {
	c := open(t)
	c.do(Command{Op: OpPublish, Record: object.Record{Name: "a/x"}})
	same(t, "allocations", testing.AllocsPerRun(100, func() { c.Newest("a/x") }), 0)
}

func BenchmarkNewest(b *testing.B) {
	c := open(b)
	names := make([]object.Name, 200_000)
	for i := range names {
		names[i] = object.Name(fmt.Sprint("maps/station-", i))
		c.do(Command{Op: OpPublish, Record: object.Record{Name: names[i], Root: object.Hash{1}, ContentType: "image/png"}})
	}
	if err := c.Flush(); err != nil {
		b.Fatal(err)
	}
	for _, hot := range []int{1000, len(names)} {
		b.Run(fmt.Sprint(hot, " names"), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				c.Newest(names[i%hot])
			}
		})
	}
	b.Run("an upload that is not there", func(b *testing.B) {
		for b.Loop() {
			c.FindUploads([]object.UploadID{{9, 9, 9}}, 0)
		}
	})
}

// FuzzApply checks that no entry can crash a catalogue. One that did would crash every box, at every start.
func FuzzApply(f *testing.F) {
	for op := range OpTick + 1 {
		f.Add(wire.Encode(Command{Op: op, Record: object.Record{Name: "a/x", Version: 1}, Key: "k", Value: []byte("v"), Seat: Seat{ID: 1}}))
	}
	c := open(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		c.Apply([]chain.Entry{{Position: c.Position() + 1, Command: data}}, func(Change) {})
		c.List("", "", 10)
		c.Settings("")
	})
}

func FuzzImport(f *testing.F) {
	c := open(f)
	c.do(Command{Op: OpPublish, Record: object.Record{Name: "a/x"}})
	if _, err := c.Export(func(page []byte) error {
		f.Add(page)
		return nil
	}); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(_ *testing.T, page []byte) { _ = c.importPage(page) })
}

// A new leader can confirm leases as soon as Raft's own empty entry is committed, which comes before its OpLead.
// A box that had restarted in a long outage then took the date from before it for the present one.
func TestTheDateIsUnconfirmedFromTheFirstEntryOfANewTerm(t *testing.T) {
	c := open(t)
	c.do(Command{Op: OpDate, Time: Time{UnixMs: 1000}})
	if !c.Summary().Dated {
		t.Fatal("the voters' date was not taken")
	}
	c.Apply([]chain.Entry{{Position: c.Position() + 1, Term: c.Summary().Mark.Term + 1}}, func(Change) {})
	if c.Summary().Dated {
		t.Error("the last leader's date passes for the new one's")
	}
}

// BenchmarkTwoBusyMinutes is what each box does between two flushes, with the target's catalogue and its peak of publishes.
func BenchmarkTwoBusyMinutes(b *testing.B) {
	const (
		names     = 200_000
		publishes = 6000
		perBatch  = 25
		perTick   = 500
	)
	c := open(b)
	entries := func(count int, name func(int) int) (all []chain.Entry) {
		tick := c.Summary().Tick
		for i := range count {
			command := Command{Op: OpPublish, Until: tick + 6, Record: object.Record{
				Name:        object.Name(fmt.Sprintf("maps/%016x.png", roster.Score("", uint64(name(i))))),
				Size:        50_000,
				Root:        object.Hash{1},
				Upload:      object.UploadID(NewRequestID()),
				ContentType: "image/png",
				Holders:     []roster.Box{"station12-3", "mall4-11", "stadium2-101"},
			}}
			if i%perTick == 0 {
				command = Command{Op: OpTick}
				tick++
			}
			all = append(all, chain.Entry{Position: c.Position() + object.Version(i+1), Command: wire.Encode(command)})
		}
		return all
	}
	c.Apply(entries(names, func(i int) int { return i }), func(Change) {})
	if err := c.Flush(); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	var flushing time.Duration
	for b.Loop() {
		b.StopTimer()
		news := entries(publishes, func(int) int { return rand.N(2 * names) })
		b.StartTimer()
		for batch := range slices.Chunk(news, perBatch) {
			c.Apply(batch, func(Change) {})
		}
		began := time.Now()
		if err := c.Flush(); err != nil {
			b.Fatal(err)
		}
		flushing += time.Since(began)
	}
	b.ReportMetric(float64(flushing.Milliseconds())/float64(b.N), "flush-ms/op")
}

// A name and a zero byte is the usual way to spell what comes next, and is also how that name's own rows begin.
func TestAListingNeverGoesBackToTheNameThatItFollows(t *testing.T) {
	c := open(t)
	for _, name := range []object.Name{"b/a", "b/a", "b/c"} {
		c.do(Command{Op: OpPublish, Record: object.Record{Name: name}})
	}
	for _, after := range []string{"b/a", "b/a\x00", "b/a\x00z"} {
		for _, page := range [][]object.Record{c.List("b/", after, 10), c.Versions("b/", object.Name(after), 0, 10)} {
			if len(page) != 1 || page[0].Name != "b/c" {
				t.Errorf("after %q came %d records", after, len(page))
			}
		}
	}
}
