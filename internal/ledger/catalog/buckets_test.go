package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestABucketKeepsWhatAChangeDoesNotNameAndAHostHasOneBucket(t *testing.T) {
	c := open(t)
	configure := func(bucket string, change object.BucketChange) {
		c.do(Command{Op: OpConfigure, Key: bucket, Bucket: change})
	}
	configure("app", object.BucketChange{Hosts: &[]string{"App.Example"}, Private: new(true)})
	configure("app", object.BucketChange{Fallback: new("index.html")})
	configure("rival", object.BucketChange{Hosts: &[]string{"app.example"}, Private: new(true)})
	for _, c := range []*Catalog{c, copyOf(t, c)} {
		if got, want := c.Bucket("app"), (object.Bucket{Hosts: []string{"app.example"}, Fallback: "index.html", FallbackSince: 2, HostsSince: []object.Version{1}, Private: true}); !reflect.DeepEqual(got, want) {
			t.Errorf("app is %+v, want %+v", got, want)
		}
		if owner, _ := c.BucketAt("app.example"); owner != "app" || len(c.Buckets()) != 1 {
			t.Errorf("the host is %q's, and the refused change left %+v", owner, c.Bucket("rival"))
		}
	}

	configure("app", object.BucketChange{Hosts: &[]string{""}, Fallback: new(""), Private: new(false)})
	configure("rival", object.BucketChange{Hosts: &[]string{"app.example"}})
	if owner, _ := c.BucketAt("app.example"); owner != "rival" || len(c.Buckets()) != 1 {
		t.Errorf("after app gave up its settings, the host is %q's, and the buckets are %v", owner, c.Buckets())
	}
}

func TestABucketHasSeveralHostNamesAndGetsAllOrNone(t *testing.T) {
	c := open(t)
	name := func(bucket string, hosts ...string) {
		c.do(Command{Op: OpConfigure, Key: bucket, Bucket: object.BucketChange{Hosts: &hosts}})
	}
	wantOwner := func(host, want string) {
		t.Helper()
		owner, _ := c.BucketAt(host)
		if owner != want {
			t.Errorf("%s is %q's, want %q's", host, owner, want)
		}
	}
	name("app", "www.app.example", "App.Example.", "app.example")
	name("rival", "a.rival.example", "www.app.example")
	wantOwner("app.example", "app")
	wantOwner("www.app.example", "app")
	wantOwner("a.rival.example", "")

	name("app", "app.example")
	wantOwner("app.example", "app")
	wantOwner("www.app.example", "")
}

func TestTheCatalogueKeepsWhenAHostNameWasLastFreed(t *testing.T) {
	c := open(t)
	name := func(bucket string, hosts ...string) object.Version {
		c.do(Command{Op: OpConfigure, Key: bucket, Bucket: object.BucketChange{Hosts: &hosts}})
		return c.Summary().Mark.Position
	}
	name("rival", "rival.example")
	name("app", "app.example", "www.example")
	name("app", "www.example")
	name("app", "app.example", "www.example")
	freed := name("app", "www.example")
	name("app", "rival.example") // which is refused
	for _, c := range []*Catalog{c, copyOf(t, c)} {
		same(t, "the name that was freed twice", c.HostFreed("app.example"), freed)
		same(t, "the name that was kept", c.HostFreed("www.example"), 0)
		same(t, "a name that was never a site's", c.HostFreed("boxes.example"), 0)
	}
}

func TestOnePositionStandsForTheHostNamesThatWereFreedLongAgo(t *testing.T) {
	const names = 2 * maxFreedHosts
	c := open(t)
	hostOf := func(i int) string { return fmt.Sprintf("preview%d.example", i) }
	var given []object.Version // each frees the name before
	for i := range names + 1 {
		c.do(Command{Op: OpConfigure, Key: "app", Bucket: object.BucketChange{Hosts: &[]string{hostOf(i)}}})
		given = append(given, c.Summary().Mark.Position)
	}
	if rows := len(c.Settings(freedPrefix)); rows > maxFreedHosts {
		t.Errorf("%d rows are kept", rows)
	}
	longAgo := given[names-maxFreedHosts/2+1]
	for i, freed := range given[1:] {
		got := c.HostFreed(hostOf(i))
		if got < freed || got > max(freed, longAgo) {
			t.Fatalf("%s was freed at %d, and is said to have been at %d", hostOf(i), freed, got)
		}
	}
	same(t, "an address", c.HostFreed("192.0.2.1"), 0)
}

func TestABucketTakesHTTP3OnlyFromFormat6(t *testing.T) {
	c := open(t)
	for _, format := range []Format{Format5, Format6} {
		c.do(Command{Op: OpFormat, Format: format})
		c.do(Command{Op: OpConfigure, Key: "app", Bucket: object.BucketChange{HTTP3: new(true)}})
		if got := c.Bucket("app").HTTP3; got != (format == Format6) {
			t.Errorf("in format %d it is %v", format, got)
		}
	}
}

func TestAChangeOfOneBucketTakesNoMoreMemoryAmongThousandsAndLeavesTheIndexAsAStartWouldMakeIt(t *testing.T) {
	c := open(t)
	changes := 0
	change := func() {
		changes++
		hosts := []string{fmt.Sprintf("site%d.example", changes)}
		c.do(Command{Op: OpConfigure, Key: fmt.Sprint("site", changes%1500), Bucket: object.BucketChange{Hosts: &hosts}})
	}
	first := testing.AllocsPerRun(100, change)
	for changes < 1400 {
		change()
	}
	if last := testing.AllocsPerRun(50, change); last > 3*first {
		t.Errorf("a change made %v allocations at first, and %v in the end", first, last)
	}
	for changes < 1600 {
		change()
	}
	index := c.mirror().buckets
	fresh := copyOf(t, c).mirror().buckets
	same(t, "the settings", maps.Collect(index.byName.all), maps.Collect(fresh.byName.all))
	same(t, "the hosts", maps.Collect(index.byHost.all), maps.Collect(fresh.byHost.all))
	same(t, "the freed hosts", index.freed, fresh.freed)
}
