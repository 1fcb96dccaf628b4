package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPurgeThatABoxMayHaveBegunIsNotGivenToAnother(t *testing.T) {
	down := httptest.NewServer(nil)
	down.Close()
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer silent.Close()
	sound := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Version", "7")
		w.WriteHeader(http.StatusNoContent)
	}))
	defer sound.Close()
	purgeAt := func(urls ...string) error {
		cmd := purge(&invocation{urls: urls, token: "token", out: io.Discard, errOut: io.Discard})
		cmd.SetContext(t.Context())
		return cmd.RunE(cmd, []string{"assets/clips/"})
	}

	if err := purgeAt(down.URL, sound.URL); err != nil {
		t.Errorf("after a box that took no connection, it said: %v", err)
	}
	if err := purgeAt(silent.URL, sound.URL); err == nil || !strings.Contains(err.Error(), "may have happened") {
		t.Errorf("after a box that gave no answer, it said: %v", err)
	}
}

func TestAPurgeWhosePrefixAProxyWouldWidenIsNotSent(t *testing.T) {
	_, err := run(t, func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it sent %s %s", r.Method, r.URL) }, "purge", "site/.", "--token", "token")
	if err == nil {
		t.Error("it succeeded")
	}
}
