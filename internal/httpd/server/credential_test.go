package server

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/object"
)

func TestAWritesCredentialIsCheckedInItsQueryAsInItsHeader(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 10, Bytes: 1 << 30}, &tls.Config{Certificates: donor.TLS.Certificates}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	s.CheckCredential = func(_, authorization string, _ bool) error {
		if strings.Contains(authorization, "KEY/20270101/") {
			return object.Refuse(object.Forbidden, "this name takes no token")
		}
		return nil
	}
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(t.Context(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) })
	t.Cleanup(serving.Wait)
	defer donor.Client().CloseIdleConnections()
	for method, want := range map[string]int{"PUT": 403, "POST": 403, "DELETE": 403, "GET": 200, "OPTIONS": 200} {
		for _, query := range []string{"X-Amz-Credential=KEY%2F20270101%2Ftidewater", "a=b&X-Amz-%43redential=KEY/20270101/"} {
			request, _ := http.NewRequest(method, "https://"+s.Addr().String()+"/menus/today?"+query, nil)
			answer, err := donor.Client().Do(request)
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
			if answer.StatusCode != want {
				t.Errorf("%s with %s got %d, want %d", method, query, answer.StatusCode, want)
			}
		}
	}
}
