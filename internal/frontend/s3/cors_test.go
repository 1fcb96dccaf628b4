package s3_test

import (
	"net/http"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAnAnswerThatRenewsACachesCopyOverwritesAGrantThatHasEnded(t *testing.T) {
	r := newRig(t)
	tag := *r.put("fares", "two pounds").ETag
	rules := []object.CORSRule{{AllowedOrigin: []string{"https://new.example"}, AllowedMethod: []string{"GET"}}}
	if err := r.box.Configure(r.ctx, "clips", object.BucketChange{CORS: &rules}); err != nil {
		t.Fatal(err)
	}
	for origin, want := range map[string]string{"https://old.example": "none", "https://new.example": "https://new.example"} {
		request := must(http.NewRequest("GET", r.server.URL+"/clips/fares", nil))
		request.Header.Set("If-None-Match", tag)
		request.Header.Set("Origin", origin)
		answer := must(r.server.Client().Do(request))
		answer.Body.Close()
		if got := answer.Header.Get("Access-Control-Allow-Origin"); answer.StatusCode != http.StatusNotModified || got != want {
			t.Errorf("%s got %d, which allows %q", origin, answer.StatusCode, got)
		}
	}
}
