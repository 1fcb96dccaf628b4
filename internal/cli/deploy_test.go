package cli

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestADeployWhoseOfferWentUnansweredNeverSaysThatNothingChanged(t *testing.T) {
	for _, unanswered := range []bool{true, false} {
		var offers atomic.Int32
		// A box that is behind asks for the file again, and the bucket has no room for it.
		box := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method != http.MethodPost || r.URL.Path != "/-/deploy/app":
				w.WriteHeader(http.StatusInsufficientStorage)
			case offers.Add(1) == 1 && unanswered:
				panic(http.ErrAbortHandler)
			default:
				_, _ = io.WriteString(w, `{"missing": ["index.html"]}`)
			}
		}))
		defer box.Close()
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "index.html"), []byte("x"), 0o600); err != nil {
			t.Fatal(err)
		}
		d, err := (&invocation{urls: []string{box.URL, box.URL}, token: "token", errOut: io.Discard}).newDeployment("app")
		if err != nil {
			t.Fatal(err)
		}
		d.folder, err = os.OpenRoot(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer d.folder.Close()
		d.listed, err = listFolder(d.folder, d.bucket)
		if err != nil {
			t.Fatal(err)
		}
		err = d.run(t.Context(), []object.File{{Key: "index.html", Bytes: 1}}, object.RuleFiles{})
		if err == nil || strings.Contains(err.Error(), "as it was") == unanswered || strings.Contains(err.Error(), "may have happened") != unanswered {
			t.Errorf("with an offer unanswered (%t), it said: %v", unanswered, err)
		}
	}
}

// The offer goes on a connection that has been used, so net/http sends it again by itself, and that is refused a connection.
func TestAnOfferThatItsBoxDiedOnMayHaveHappened(t *testing.T) {
	var offers atomic.Int32
	dying := httptest.NewUnstartedServer(nil)
	dying.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && offers.Add(1) > 1 {
			dying.Listener.Close()
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(w, `{"missing": ["index.html"]}`)
	})
	dying.Start()
	defer dying.Close()
	full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusInsufficientStorage)
	}))
	defer full.Close()
	d, err := (&invocation{urls: []string{dying.URL, full.URL}, token: "token", errOut: io.Discard}).newDeployment("app")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := d.offer(t.Context(), "deploy", []byte("{}")); err != nil {
		t.Fatal(err)
	}
	if _, err := d.offer(t.Context(), "deploy", []byte("{}")); err == nil || !strings.Contains(err.Error(), "may have happened") {
		t.Errorf("it said: %v", err)
	}
}

func TestAFolderThatChangesDuringItsUploadIsNotReleased(t *testing.T) {
	for _, key := range []string{"index.html", object.HeadersFile, "new.html"} {
		t.Run(key, func(t *testing.T) {
			folder, _ := folderWithFile(t)
			if err := os.WriteFile(filepath.Join(folder, object.HeadersFile), []byte("/*\n  A: b\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			var staged, discarded atomic.Bool
			_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method == http.MethodPut:
					io.Copy(io.Discard, r.Body)
					os.WriteFile(filepath.Join(folder, key), []byte("text, and more than there was"), 0o600)
					staged.Store(true)
					w.WriteHeader(http.StatusCreated)
					io.WriteString(w, `{"version": 7}`)
				case r.Method == http.MethodDelete:
					discarded.Store(true)
					w.WriteHeader(http.StatusNoContent)
				case staged.Load():
					t.Error("what was there before was offered")
					io.WriteString(w, `{"release": 8}`)
				default:
					io.WriteString(w, `{"missing": ["index.html"]}`)
				}
			}, "deploy", folder, "app")
			if !errors.Is(err, errChanged) || !strings.Contains(err.Error(), key) || !discarded.Load() {
				t.Errorf("got %v, with the upload discarded: %t", err, discarded.Load())
			}
		})
	}
}

func TestAFolderWhoseWriterIsOnlyWaitingForACoreIsNotOffered(t *testing.T) {
	for _, key := range []string{"index.html", object.RedirectsFile} {
		folder, _ := folderWithFile(t)
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(folder, key)
			if err := errors.Join(os.WriteFile(path, []byte("/a /b\n"), 0o600), os.Chtimes(path, time.Now(), time.Now())); err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(10*time.Millisecond, func() { os.WriteFile(path, []byte("/a /b\n/c /d\n"), 0o600) })
			cmd := deploy(&invocation{urls: []string{"http://127.0.0.1:1"}, token: "token", errOut: io.Discard})
			cmd.SetContext(t.Context())
			if err := cmd.RunE(cmd, []string{folder, "app"}); !errors.Is(err, errChanged) {
				t.Errorf("with %s growing, got %v", key, err)
			}
		})
	}
}

func TestAFolderThatIsBeingChangedIsNotOfferedThoughItsDatesAreOld(t *testing.T) {
	for name, change := range map[string]func(folder string) error{
		"a file comes": func(folder string) error { return os.WriteFile(filepath.Join(folder, "new.html"), nil, 0o600) },
		"a file goes":  func(folder string) error { return os.Remove(filepath.Join(folder, object.RedirectsFile)) },
	} {
		folder, index := folderWithFile(t)
		synctest.Test(t, func(t *testing.T) {
			redirects := filepath.Join(folder, object.RedirectsFile)
			old := time.Now().Add(-time.Hour)
			err := errors.Join(os.WriteFile(redirects, []byte("/a /b\n"), 0o600), os.Chtimes(redirects, old, old), os.Chtimes(index, old, old))
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(20*time.Millisecond, func() { change(folder) })
			cmd := deploy(&invocation{urls: []string{"http://127.0.0.1:1"}, token: "token", errOut: io.Discard})
			cmd.SetContext(t.Context())
			if err := cmd.RunE(cmd, []string{folder, "app"}); !errors.Is(err, errChanged) {
				t.Errorf("when %s, got %v", name, err)
			}
		})
	}
}
