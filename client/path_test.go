package client

import (
	"context"
	"net/http"
	"net/url"
	"testing"
)

func TestAKeyIsSpeltAsItsOwnTargetAtAnOrigin(t *testing.T) {
	request, err := newRequest(context.Background(), http.MethodGet, &url.URL{Scheme: "http", Host: "box"}, "old/é !$&'()*+,;=:@[%28", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	if got := request.URL.RequestURI(); got != "/old/%C3%A9%20!$&'()*%2B,%3B=:@%5B%2528" {
		t.Errorf("it asks for %s", got)
	}
}
