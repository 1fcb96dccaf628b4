package expect

import (
	"cmp"
	"context"
	"encoding/json"
	"path"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// All expectations are one setting, which every box holds and each change rewrites. These bound it.
	maxExpectations = 256
	maxSettingBytes = 32 << 10
	// maxPrefixesPerSite bounds a box's account of its health, which has a few figures for each.
	maxPrefixesPerSite = 32
	// maxGlobBytes is several times the longest name of a site.
	maxGlobBytes = 256
	// changeTries is how many rival changes to the list a change may lose to.
	changeTries = 32
)

// A Ledger is what a Registry needs of package ledger.
type Ledger interface {
	Catalog
	Roster() *roster.Roster
	Format() catalog.Format
	Now() time.Time
	CatchUp(context.Context) error
	Setting(key string) ([]byte, bool)
	SetIf(ctx context.Context, key string, value []byte, other string, otherValue []byte) error
}

// A Registry changes and lists the network's expectations.
type Registry struct{ Ledger Ledger }

// A SiteRoom is what a site's boxes say of their disks.
type SiteRoom struct {
	// Bytes is their room for demand copies.
	Bytes  int64
	Shares []*placement.Share
}

// Standing lists the expectations that have not lapsed, oldest first.
func (r Registry) Standing() ([]Expectation, error) {
	setting, _ := r.Ledger.Setting(catalog.ExpectationsKey)
	return standing(setting, r.Ledger.Now())
}

// Declare records that the sites which match a glob will want a prefix for so long, or with zero until it is withdrawn.
// It replaces an expectation with the same prefix and glob. It refuses if any of those sites would then expect more than its share of its room.
func (r Registry) Declare(ctx context.Context, prefix, glob string, lasts time.Duration, ask func([]roster.Site) (map[roster.Site]SiteRoom, error)) (Expectation, error) {
	if err := cmp.Or(checkGlob(glob), r.Ledger.CatchUp(ctx)); err != nil {
		return Expectation{}, err
	}
	prefix, err := object.ParsePrefix(prefix, object.NamesIn(r.Ledger.List))
	e := Expectation{Prefix: prefix, Sites: glob}
	if err != nil {
		return e, err
	}
	sites := e.SitesIn(r.Ledger.Roster())
	if len(sites) == 0 {
		return e, object.Refuse(object.NotFound, "no site matches %q; see: tidewater site", glob)
	}
	e.DeclaredBytes, err = measure(ctx, r.Ledger, prefix)
	if err != nil {
		return e, err
	}
	rooms, err := ask(sites)
	if err != nil {
		return e, err
	}
	err = r.change(ctx, func(all []Expectation) ([]Expectation, error) {
		if lasts != 0 {
			e.Until = r.Ledger.Now().Add(lasts).UTC().Truncate(time.Millisecond)
		}
		e.Check = nextCheck(all, r.Ledger.Now())
		all = slices.DeleteFunc(all, func(other Expectation) bool { return other.Is(prefix, glob) })
		for _, site := range sites {
			if err := checkRoom(site, rooms[site], e, all); err != nil {
				return nil, err
			}
		}
		return append(all, e), nil
	})
	return e, err
}

func checkGlob(glob string) error {
	_, err := path.Match(glob, "")
	if err != nil || glob == "" || len(glob) > maxGlobBytes {
		return object.Refuse(object.Malformed, "sites are given as a name, or a glob such as 'arena-*', of at most %d bytes", maxGlobBytes)
	}
	return nil
}

// checkRoom refuses an expectation that doesn't fit in a site beside the others, at the sizes that they now have.
func checkRoom(site roster.Site, room SiteRoom, e Expectation, others []Expectation) error {
	sizes := declaredAt(site, others)
	for prefix := range sizes {
		if now := placement.FillOf(room.Shares, placement.PrefixKey(prefix), 0); now.Needed > 0 {
			sizes[prefix] = now.Needed
		}
	}
	sizes[e.Prefix] = e.DeclaredBytes
	if len(sizes) > maxPrefixesPerSite {
		return object.Refuse(object.ConditionFailed, "site %s already expects %d prefixes; withdraw one, or cover several with one", site, maxPrefixesPerSite)
	}
	share := int64(placement.ExpectedShare * float64(room.Bytes))
	if needed := sizeOfUnion(sizes); needed > share {
		return object.Refuse(object.NoRoom, "site %s has no room for %q, of %s: it would expect %s in all, and half of its room for demand is %s",
			site, e.Prefix, humanize.Bytes(uint64(e.DeclaredBytes)), humanize.Bytes(uint64(needed)), humanize.Bytes(uint64(share)))
	}
	return nil
}

// Withdraw ends a prefix's expectation for a glob, or with no glob all of them. The copies stay while their reads are worth their room.
func (r Registry) Withdraw(ctx context.Context, prefix, glob string) error {
	prefix, err := object.ParsePrefix(prefix, object.AsSpelt)
	if err != nil {
		return err
	}
	return r.change(ctx, func(all []Expectation) ([]Expectation, error) {
		left := slices.DeleteFunc(all, func(e Expectation) bool { return e.Is(prefix, glob) })
		if len(left) == len(all) {
			return nil, object.Refuse(object.NotFound, "no expectation has that prefix and those sites; see: tidewater expect")
		}
		return left, nil
	})
}

// Recheck has the sites of some expectations hash their copies again. None of them is whole, as of any later position, until it has.
// An empty prefix or glob stands for any.
func (r Registry) Recheck(ctx context.Context, prefix, glob string) error {
	return r.change(ctx, func(all []Expectation) ([]Expectation, error) {
		check := nextCheck(all, r.Ledger.Now())
		for i := range all {
			if all[i].Is(prefix, glob) {
				all[i].Check = check
			}
		}
		return all, nil
	})
}

// change rewrites the list, without those that have lapsed. It undoes no change that another box makes meanwhile.
func (r Registry) change(ctx context.Context, edit func([]Expectation) ([]Expectation, error)) error {
	for range changeTries {
		if err := r.Ledger.CatchUp(ctx); err != nil {
			return err
		}
		if r.Ledger.Format() < catalog.Format6 {
			return object.Refuse(object.NotNow, "expectations wait until every box runs this build; see: tidewater status")
		}
		before, _ := r.Ledger.Setting(catalog.ExpectationsKey)
		after, err := edited(before, r.Ledger.Now(), edit)
		if err != nil {
			return err
		}
		err = r.Ledger.SetIf(ctx, catalog.ExpectationsKey, after, catalog.ExpectationsKey, before)
		if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
			return err
		}
	}
	return object.Refuse(object.NotNow, "others are changing the expectations at this moment: try again")
}

func edited(setting []byte, now time.Time, edit func([]Expectation) ([]Expectation, error)) ([]byte, error) {
	all, err := standing(setting, now)
	if err != nil {
		return nil, err
	}
	all, err = edit(all)
	if err != nil {
		return nil, err
	}
	setting, err = json.Marshal(all)
	if len(all) > maxExpectations || len(setting) > maxSettingBytes {
		return nil, object.Refuse(object.ConditionFailed, "a network has at most %d expectations, in %d KiB; withdraw one, or cover several with one prefix or glob",
			maxExpectations, maxSettingBytes>>10)
	}
	return setting, err
}
