package parts

import (
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/custody/store"
)

func TestATokensUnfinishedUploadsLeaveRoomForAnothers(t *testing.T) {
	s, err := Open(t.TempDir(), store.NewBudget(1<<20), apitest.OnlyFiles{})
	if err != nil {
		t.Fatal(err)
	}
	for _, token := range []string{"first", "second", "third"} {
		begun := 0
		for range maxUploads {
			if _, err := s.Begin(Plan{Token: token, Name: "photos/new"}); err == nil {
				begun++
			}
		}
		if begun == 0 || len(s.Plans()) > maxUploads {
			t.Errorf("the %s token began %d uploads, of %d in all", token, begun, len(s.Plans()))
		}
	}
}
