package catalog

import (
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
