package origin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAnObjectStoresListingIsNoHomePage(t *testing.T) {
	for body, want := range map[string]int{
		`<?xml version="1.0"?><ListBucketResult><Key>draft.pdf</Key></ListBucketResult>`: http.StatusNotFound,
		`<AccessControlPolicy xmlns="http://s3.amazonaws.com/doc/2006-03-01/"/>`:         http.StatusNotFound,
		"<feed/>": http.StatusOK,
		"<feed>" + strings.Repeat("<entry/>", 1000) + "</feed>": http.StatusOK,
	} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/" {
				http.NotFound(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/xml")
			io.WriteString(w, body)
		}))
		t.Cleanup(store.Close)
		home := attempt{question: question{name: "site/index.html"}, bucket: object.Bucket{Origin: store.URL}}
		answer, err := (&Reader{cfg: Config{Ledger: onlyClock{}}}).request(t.Context(), home)
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(answer)
		if err != nil || answer.StatusCode != want || want == http.StatusOK && string(got) != body {
			t.Errorf("for %.50q, the home page is %d, %.50q (%v)", body, answer.StatusCode, got, err)
		}
	}
}
