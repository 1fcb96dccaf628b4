package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestNoRequestTakesEffectByAHostNameThatHasMoved(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.order(Command{Op: OpConfigure, Key: "app", Bucket: object.BucketChange{Hosts: &[]string{"www.example"}}})
	for _, route := range []object.Route{
		{Host: "www.example"},
		{Host: "www.example", Bucket: "former"},
		{Host: "freed.example", Bucket: "app"},
		{Host: "www.example", Bucket: "app", Release: 1},
	} {
		for op := range gates {
			page := object.Record{Name: "app/page", Version: s.write("page", 1)}
			got := s.order(Command{Op: op, Key: "app", Record: page, Routes: []object.Route{route}})
			if got.Refused != object.Conflict || len(s.changes) > 0 {
				t.Errorf("by %+v, a request of kind %d got %+v, and changed %v", route, op, got, s.changes)
			}
		}
	}
	right := []object.Route{{Host: "www.example", Bucket: "app"}, {Host: "box.example"}}
	if got := s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/page"}, Routes: right}); got.Refused != 0 {
		t.Errorf("routes that hold got %+v", got)
	}
}
