package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// adoptAny offers one of a few files, with its intent or with none.
func (c *churn) adoptAny() {
	n := byte(1 + c.random.IntN(6))
	r := object.Record{Upload: object.UploadID{n}, Root: object.Hash{n}, Size: 1000 + int64(n)}
	path := "app/signed"
	if c.random.IntN(2) == 0 {
		r.Upload = UnsignedID(r.Upload, r.Root, r.Size)
		path = "unsigned"
	}
	r.Name = object.LostFoundName(path, object.Version(n), r.Upload, "")
	c.order(Command{Op: OpAdopt, Record: r})
}

// stepWithCharges adds adoptions, quotas and completions to a churn's steps.
func (c *churn) stepWithCharges() {
	switch c.random.IntN(10) {
	case 0:
		c.adoptAny()
	case 1:
		c.configure(object.BucketChange{QuotaBytes: new([]int64{0, 600, 5000, 1 << 40}[c.random.IntN(4)])})
		c.amend()
	case 2:
		c.order(Command{Op: OpPublish, Record: object.Record{Name: object.Name("app/" + c.anyKey()), Size: 300, Multipart: fmt.Sprint("id", c.Position())}})
	default:
		c.configure(object.BucketChange{QuotaBytes: new(int64(0))}) // a film's parts must be taken
		c.step()
	}
}

// checkCharges adds up each bucket's bytes, and the rows of the open deploys, afresh.
func (c *churn) checkCharges() {
	c.t.Helper()
	want := map[string]int64{}
	got := map[string]int64{}
	var wantAmended, gotAmended int64
	c.store.View(func(v *tables.View) {
		for _, row := range firstRows(v, records, "", "", anyCount) {
			r := decode[object.Record](row.value)
			bucket := r.Name.Bucket()
			if v.Get(lostCharges, row.key) != nil {
				bucket = object.LostFound
			}
			want[bucket] += cost(r)
			for _, part := range r.Manifest.Parts() { // for which it counts
				want[r.Name.Bucket()] -= cost(object.Record{Size: part.Size})
			}
		}
		for _, row := range firstRows(v, lostCharges, "", "", anyCount) {
			if v.Get(records, row.key) == nil {
				c.t.Errorf("lost+found is charged for %x, which is erased", row.key)
			}
		}
		for _, row := range firstRows(v, usages, "", "", anyCount) {
			got[row.key] = decode[Usage](row.value).Bytes
		}
		gotAmended, _ = get[int64](v, stagings, amendedKey("app"))
	})
	for _, st := range c.Stagings("app") {
		wantAmended += st.Amended
	}
	maps.DeleteFunc(want, func(_ string, bytes int64) bool { return bytes == 0 })
	if !maps.Equal(got, want) || gotAmended != wantAmended {
		c.t.Fatalf("at %d the buckets are charged %v and %d rows, and have %v and %d", c.Position(), got, gotAmended, want, wantAmended)
	}
}

func TestEveryFileIsChargedToOneBucketWhateverBecomesOfIt(t *testing.T) {
	for seed := range *churnSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &churn{site: newSiteOf(t, Format6), random: rand.New(rand.NewPCG(seed, 2))}
			for range 10 {
				behind := copyOf(t, c.Catalog)
				c.entries = nil
				for range 30 {
					c.stepWithCharges()
					c.checkReferences()
					c.checkCharges()
				}
				behind.Apply(c.entries, func(Change) {})
				if !slices.Equal(pagesOf(t, behind), pagesOf(t, c.Catalog)) {
					t.Fatalf("at %d a box that began from a snapshot, and took the entries together, has other rows", c.Position())
				}
			}
		})
	}
}
