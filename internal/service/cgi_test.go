package service

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAServiceSetsNoHeaderThatHTTP2Forbids(t *testing.T) {
	for _, name := range []string{"TE", "Proxy-Connection", "Connection", "Keep-Alive", "Transfer-Encoding", "Upgrade"} {
		answer, err := parseResponse([]byte(name + ": gzip\n\nhello"))
		if err != nil {
			t.Fatal(err)
		}
		sent := httptest.NewRecorder()
		answer.write(sent, http.MethodGet)
		if sent.Header().Get(name) != "" {
			t.Errorf("%s was sent", name)
		}
	}
}
