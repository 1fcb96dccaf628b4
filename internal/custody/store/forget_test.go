package store_test

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/custody/store/storetest"
)

func TestAFileThatHasTakenAnothersPlaceIsForgottenOnlyOnceItIsMissingToo(t *testing.T) {
	disk := storetest.New(1 << 20)
	rec, content := version(1, 1000)
	put(t, disk, fmt.Sprintf("floor/%x.t3-9", rec.Upload), content)
	put(t, disk, fmt.Sprintf("floor/%x.v4", rec.Upload), content)
	floor := open(t, disk.Mount(), 1<<20)
	if err := floor.RemoveOne(rec.Upload); err != nil {
		t.Fatal(err)
	}
	floor.ForgetIfMissing(rec.Upload) // as by a reader of the first
	if _, hasFile := floor.Label(rec.Upload); !hasFile {
		t.Error("the second file was forgotten")
	}
	disk.Delete("floor/")
	floor.ForgetIfMissing(rec.Upload)
	if _, hasFile := floor.Label(rec.Upload); hasFile || floor.Usage().Floor != 0 {
		t.Errorf("a missing file is listed: %v; %d bytes are charged", hasFile, floor.Usage().Floor)
	}
}
