package ledger

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

func TestATakedownOutlastsAMomentInWhichItsBucketHasNoOrigin(t *testing.T) {
	s := newShelf(t, Retention{})
	setOrigin := func(url string) {
		s.do(catalog.Command{Op: catalog.OpConfigure, Key: "b", Bucket: object.BucketChange{Origin: &url}})
	}
	setOrigin("https://old.example")
	s.delete("b/a")
	s.wait(2 * forgetAfter)

	setOrigin("")
	s.wait(10 * time.Second)
	setOrigin("https://new.example")
	s.remembers("b/a", true)
}
