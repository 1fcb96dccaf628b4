package origin

import (
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// A certificate's dates are tested before its issuer, so the reason shows which clock was used.
func TestAnOriginsCertificateIsTestedByTheVotersDate(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	later := func() time.Time { return server.Certificate().NotAfter.Add(time.Hour) }
	_, err := getTarget(t.Context(), server.URL, "map", http.Header{}, later)
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	if !isInvalid || invalid.Reason != x509.Expired {
		t.Errorf("after the certificate's end: %v", err)
	}
}

// onlyClock is as much of a ledger as one request needs.
type onlyClock struct{ Ledger }

func (onlyClock) Now() time.Time { return time.Now() }
