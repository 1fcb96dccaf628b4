package catalog

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestErasingAVersionNeitherProlongsNorShortensTheOneBefore(t *testing.T) {
	for kind, rule := range map[string]Command{
		"days":   {Op: OpSet, Key: RetentionPrefix + "app", Value: []byte(`{"keep_days": 1}`)},
		"expiry": {Op: OpConfigure, Key: "app", Bucket: object.BucketChange{ExpireAfterMs: new(int64(dayMs))}},
	} {
		for _, isSetFirst := range []bool{true, false} {
			s := newSiteOf(t, Format5)
			if isSetFirst {
				s.order(rule)
			}
			first := s.write("menu", 1)
			s.wait(2 * time.Hour)
			second := s.write("menu", 2)
			s.wait(20 * time.Hour)
			s.write("menu", 3)
			s.release("menu", second)
			s.order(rule)
			s.wait(3 * time.Hour)
			if _, isKept := s.Lookup(first); !isKept {
				t.Errorf("by %s, the first version went early", kind)
			}
			s.wait(2 * time.Hour)
			if _, isKept := s.Lookup(first); isKept {
				t.Errorf("by %s, the first version outlives its day", kind)
			}
			s.serves(map[string]int64{"menu": 3})
		}
	}
}

func TestADeployPutsOffTheExpiryOfItsOwnFilesAndNotAServices(t *testing.T) {
	s := newSiteOf(t, Format5)
	seed := s.stage("s/seed", 1)
	s.deploy(seed)
	s.wait(2 * time.Hour)
	s.deploy(seed)
	s.configure(object.BucketChange{Writable: &[]string{"s/"}, ExpireAfterMs: new(time.Hour.Milliseconds())})
	s.wait(time.Minute)
	s.serves(map[string]int64{"s/seed": 1})

	s = newSiteOf(t, Format5)
	s.configure(object.BucketChange{Writable: &[]string{"s/"}})
	s.transact(object.Transaction{Files: []object.Version{s.stage("s/rider", 1)}})
	s.wait(2 * time.Hour)
	s.deploy(s.stage("page", 2))
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	s.wait(time.Minute)
	s.serves(map[string]int64{"page": 2})
}
