package identity

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestCredentialsKnowThatTheyWerePutBackUntilThatIsNoted(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(key, busy string) error{
		"every file is written again": func(key, _ string) error {
			data, err := os.ReadFile(key)
			if err != nil {
				return err
			}
			time.Sleep(coarsestFileTime)
			return os.WriteFile(key, data, 0o600)
		},
		"only what has changed is, with its date": func(_, busy string) error {
			return os.Chtimes(busy, time.Time{}, time.Now().Add(-time.Hour))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			busy := filepath.Join(dir, "busy")
			c, err := Init(dir, "depot-1", "depot", "")
			if err != nil {
				t.Fatal(err)
			}
			start := func(which string, want bool) {
				t.Helper()
				if got, err := c.PutBack(busy, time.Time{}); got != want || err != nil {
					t.Errorf("at %s: %v, %v", which, got, err)
				}
				if err := os.WriteFile(busy, []byte(which), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			start("the first start", false)
			start("a restart", false)

			if err := restore(filepath.Join(dir, keyFile), busy); err != nil {
				t.Fatal(err)
			}
			start("the start after the restore", true)
			start("a restart before it was noted", true)

			if err := c.MarkInPlace(); err != nil {
				t.Fatal(err)
			}
			start("a restart after it was noted", false)
		})
	}
}

// coarsestFileTime is the step of the dates on a file system that keeps only seconds.
const coarsestFileTime = time.Second

func TestARestoreThatKeepsNoDatesAndSkipsTheKeyIsNoticed(t *testing.T) {
	dir := t.TempDir()
	busy := filepath.Join(dir, "busy")
	c := must(Init(dir, "depot-1", "depot", ""))
	if err := os.WriteFile(busy, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	dated := must(os.Stat(busy)).ModTime()
	if must(c.PutBack(busy, dated)) {
		t.Error("a file that the box wrote itself was taken for restored")
	}
	if !must(c.PutBack(busy, dated.Add(-time.Hour))) {
		t.Error("a file that is an hour newer than its content was not")
	}
}
