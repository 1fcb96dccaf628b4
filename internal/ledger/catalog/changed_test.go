package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAFolderIsUnfilledUntilAFileIsPutBelowIt(t *testing.T) {
	for published, want := range map[string]object.Reason{"s/other": 0, "s/d/file": object.Conflict, "s/d/e/deep": object.Conflict} {
		s := newWritableSite(t)
		s.order(Command{Op: OpFormat, Format: Format5})
		closed, before := s.PrivateChanges("app")
		s.put(published, 1)
		if stillClosed, changed := s.PrivateChanges("app"); stillClosed != closed || changed <= before {
			t.Errorf("after a publish, %d and %d became %d and %d", closed, before, stillClosed, changed)
		}
		read := object.Read{Subject: object.Subject{Key: "s/d/", Aspect: object.FolderUnfilled}, State: uint64(before)}
		s.answers(s.transact(object.Transaction{Reads: []object.Read{read}, Files: []object.Version{s.stage("s/d/a", 2)}}), want)
		s.answers(s.transact(object.Transaction{Reads: []object.Read{read}}), object.Conflict)
	}
}
