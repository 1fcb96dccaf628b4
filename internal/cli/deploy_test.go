package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestADeployWhoseOfferWentUnansweredNeverSaysThatNothingChanged(t *testing.T) {
	for _, unanswered := range []bool{true, false} {
		var offers atomic.Int32
		// A box that is behind asks for the file again, and the bucket has no room for it.
		box := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method != http.MethodPost:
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
	dying.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if offers.Add(1) > 1 {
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
