package storetest

import (
	"testing"

	"harborline.example/tidewater/internal/custody/store"
)

// Dir opens a real folder for as long as a test runs.
func Dir(t testing.TB, path string) *store.Dir {
	t.Helper()
	dir, err := store.OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	return dir
}
