package server

import (
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/reply"
)

// A browser takes the last of two types, which was the guess.
func TestAHandlersAnswerInJSONGetsNoGuessedTypeBesideItsOwn(t *testing.T) {
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 3, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		s.Serve(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { reply.JSON(w, http.StatusOK, "ahoy") }))
	})
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	answer, err := client.Get("http://" + s.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if got := answer.Header["Content-Type"]; !slices.Equal(got, []string{"application/json"}) {
		t.Errorf("the answer's types are %q", got)
	}
}
