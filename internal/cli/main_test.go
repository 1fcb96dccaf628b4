package cli

import (
	"log"
	"os"
	"testing"
)

// TestMain keeps the tests from the user's own notes of writes in doubt, which every deploy would first give up.
func TestMain(m *testing.M) {
	cache, err := os.MkdirTemp("", "tidewater-cache-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(cache)
	if err := os.Setenv("XDG_CACHE_HOME", cache); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
