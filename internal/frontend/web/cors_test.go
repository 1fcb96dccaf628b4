package web_test

import (
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestAnAnswerThatRenewsACachesCopyOverwritesAGrantThatHasEnded(t *testing.T) {
	const grant = "Access-Control-Allow-Origin"
	r := newRig(t, apitest.New())
	r.publish("/app/fares", "two pounds")
	tag := r.get("/app/fares", "Origin: https://old.example").want(200, grant+": *").etag()
	rules := []object.CORSRule{{AllowedOrigin: []string{"https://new.example"}, AllowedMethod: []string{"GET"}}}
	if err := r.box.Configure(t.Context(), "app", object.BucketChange{CORS: &rules}); err != nil {
		t.Fatal(err)
	}
	r.get("/app/fares", "If-None-Match: "+tag, "Origin: https://old.example").want(304, grant+": none")
	r.get("/app/fares", "If-None-Match: "+tag).want(304, grant+": none")
	r.get("/app/fares", "If-Range: "+tag, "Range: bytes=4-", "Origin: https://old.example").want(206, grant+": none")
	r.get("/app/fares", "If-None-Match: "+tag, "Origin: https://new.example").want(304, grant+": https://new.example")
}
