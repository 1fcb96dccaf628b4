package catalog

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestANameThatAReleaseDroppedIsKeptOnceItIsWritable(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	s.order(Command{Op: OpFormat, Format: Format5})
	s.deploy(s.stage("s/stock", 1), s.stage("old", 2))
	s.deploy(s.stage("page", 3))
	s.configure(object.BucketChange{Writable: &[]string{"s/"}})
	s.wait(25 * time.Hour)
	s.serves(map[string]int64{"s/stock": 1, "page": 3})
}
