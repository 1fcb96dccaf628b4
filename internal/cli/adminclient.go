package cli

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/netip"

	"harborline.example/tidewater/internal/custody/backup"
)

var adminClient = newAdminClient()

// newAdminClient makes the client for admin ports. One that speaks HTTPS shows the riders' certificate, and is usually reached at
// a loopback address, for which no authority certifies anyone. So there the certificate must be valid, and may be for any name.
func newAdminClient() *http.Client {
	elsewhere := http.DefaultTransport.(*http.Transport).Clone()
	elsewhere.MaxIdleConnsPerHost = backup.MaxTransfers
	loopback := elsewhere.Clone()
	loopback.Proxy = nil
	loopback.TLSClientConfig = &tls.Config{InsecureSkipVerify: true, VerifyConnection: verifyForAnyName}
	return &http.Client{Transport: adminTransport{loopback: loopback, elsewhere: elsewhere}}
}

type adminTransport struct{ loopback, elsewhere http.RoundTripper }

func (t adminTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if addr, err := netip.ParseAddr(r.URL.Hostname()); err == nil && addr.IsLoopback() {
		return t.loopback.RoundTrip(r)
	}
	return t.elsewhere.RoundTrip(r)
}

func verifyForAnyName(state tls.ConnectionState) error {
	options := x509.VerifyOptions{Intermediates: x509.NewCertPool()}
	for _, issuer := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(issuer)
	}
	_, err := state.PeerCertificates[0].Verify(options)
	return err
}
