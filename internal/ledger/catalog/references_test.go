package catalog

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

var churnSeeds = flag.Uint64("churn-seeds", 4, "how many random histories of stagings and releases to play")

// A churn is a random history of uploads, releases, erasures, rules and elections in one bucket.
type churn struct {
	*site
	random *rand.Rand
	films  []*film
}

const churnKeys = 12

func (c *churn) anyKey() string { return fmt.Sprint("k", c.random.IntN(churnKeys)) }

func (c *churn) anyOf(records []object.Record) (r object.Record) {
	if len(records) > 0 {
		r = records[c.random.IntN(len(records))]
	}
	return r
}

func (c *churn) anyDeploy() object.Slot {
	return object.Slot{Staging: object.StagingID(fmt.Sprint("up", c.random.IntN(3)))}
}

func (c *churn) step() {
	switch c.random.IntN(16) {
	case 0, 1, 2:
		c.amend()
	case 3, 4:
		order := c.releaseOrder(c.anyDeploy().Staging)
		order.Rules.Headers = strings.Repeat("#", c.random.IntN(2))
		c.order(order)
	case 5:
		c.abortStaging(c.anyDeploy().Staging)
	case 6:
		c.order(Command{Op: OpPublish, Record: object.Record{Name: object.Name("app/" + c.anyKey()), Size: 300, Deleted: c.random.IntN(2) == 0}})
	case 7, 8:
		c.order(Command{Op: OpErase, Record: c.anyOf(c.Versions("", "", 0, anyCount))})
	case 9, 10:
		c.advanceFilm()
	case 11:
		c.wait([]time.Duration{time.Second, 2 * time.Hour, 25 * time.Hour}[c.random.IntN(3)])
	case 12:
		c.order(Command{Op: []Op{OpLead, OpLead, OpFound}[c.random.IntN(3)]})
	case 13:
		c.configure(object.BucketChange{ExpireAfterMs: new(c.random.Int64N(2) * time.Hour.Milliseconds())})
	default:
		c.order(Command{Op: OpSweep})
	}
}

// amend gives a deploy new files and old ones, and takes some away.
func (c *churn) amend() {
	slot := c.anyDeploy()
	c.order(Command{Op: OpOpenStaging, Staging: &object.Staging{ID: slot.Staging, Name: "app/", Kind: object.StagingDeploy}})
	for range c.random.IntN(churnKeys) {
		slot.Label = c.anyKey()
		name := object.Name("app/" + slot.Label)
		switch c.random.IntN(4) {
		case 0:
			c.order(Command{Op: OpAmend, Key: "app", Keys: []string{slot.Label}, Record: object.Record{Slot: slot}})
		case 1:
			c.order(Command{Op: OpAmend, Key: "app", Files: Files{c.anyOf(c.Staged(name)).Version}, Record: object.Record{Slot: slot}})
		default:
			c.order(Command{Op: OpStage, Record: object.Record{Name: name, Size: 300 + c.random.Int64N(2), Slot: slot}})
		}
	}
}

func (c *churn) advanceFilm() {
	if len(c.films) < 2 {
		c.films = append(c.films, c.beginFilm(c.anyKey(), nil).add(1+c.random.IntN(6)))
		return
	}
	f := c.films[0]
	c.films = c.films[1:]
	switch c.random.IntN(4) {
	case 0:
		f.commit(OpPublish, f.parts)
	case 1:
		f.commit(OpStage, f.parts)
	case 2:
		c.abortStaging(f.record.Slot.Staging)
	}
}

// checkReferences counts each staged version's afresh.
func (c *churn) checkReferences() {
	c.t.Helper()
	want := map[object.Version]int{}
	got := map[object.Version]int{}
	referToParts := func(r *object.Record) {
		for _, part := range r.Manifest.Parts() {
			want[part.Version]++
		}
	}
	c.store.View(func(v *tables.View) {
		for _, row := range firstRows(v, names, "", "", anyCount) {
			if string(row.value) == present {
				continue
			}
			link := decode[object.Record](row.value)
			if link.Stored != 0 {
				want[link.Stored]++
			} else {
				referToParts(&link)
			}
		}
		for _, row := range firstRows(v, records, "", "", anyCount) {
			referToParts(new(decode[object.Record](row.value)))
		}
		for _, row := range firstRows(v, stagings, memberPrefix, "", anyCount) {
			if member := decode[object.Version](row.value); member != 0 && !strings.HasPrefix(row.key, "app\x00-") {
				want[member]++
			}
		}
		for _, row := range firstRows(v, staged, "", "", anyCount) {
			_, version := splitNameKey(row.key)
			if count := decode[int](row.value); count != 0 {
				got[version] = count
			}
		}
	})
	if !maps.Equal(got, want) {
		c.t.Fatalf("at %d the references are counted as %v, and are %v", c.Position(), got, want)
	}
	for _, r := range c.Versions("", "", 0, anyCount) {
		for file := range r.Files(object.Plain) {
			if _, isKept := c.Lookup(file); !isKept && !r.Deleted {
				c.t.Fatalf("at %d, version %d of %s has lost file %d", c.Position(), r.Version, r.Name, file)
			}
		}
	}
}

func TestNoHistoryOfStagingsAndReleasesLosesAFileOrLeavesOneBehind(t *testing.T) {
	for seed := range *churnSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &churn{site: newSiteOf(t, Format6), random: rand.New(rand.NewPCG(seed, 0))}
			for range 10 {
				behind := copyOf(t, c.Catalog)
				c.entries = nil
				for range 20 {
					c.step()
					c.checkReferences()
				}
				behind.Apply(c.entries, func(Change) {})
				if !slices.Equal(pagesOf(t, behind), pagesOf(t, c.Catalog)) {
					t.Fatalf("at %d a box that began from a snapshot, and took the entries together, has other rows", c.Position())
				}
			}
			for range 2 {
				c.wait(25 * time.Hour)
				c.sweepAll()
				for _, r := range c.Versions("", "", 0, anyCount) {
					if !r.Deleted {
						c.order(Command{Op: OpErase, Record: r})
					}
				}
			}
			if u := c.Usage(object.LostFound); u != (Usage{}) {
				t.Errorf("once all is erased lost+found uses %+v", u)
			}
			if u := c.Usage("app"); u != (Usage{}) || c.Summary().Bytes != 0 || len(c.Stagings("")) > 0 {
				t.Errorf("once all is erased the bucket uses %+v, and the floor %d bytes", u, c.Summary().Bytes)
			}
		})
	}
}
