package server

import (
	"crypto/tls"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestAHandshakeThatIsFarLongerThanAnyClientsIsBrokenOff(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	addr := start(t, 10, &tls.Config{Certificates: donor.TLS.Certificates})
	greet := func(protocols int) error {
		offered := append(slices.Repeat([]string{"x"}, protocols), "http/1.1")
		return tls.Client(dial(t, addr), &tls.Config{InsecureSkipVerify: true, NextProtos: offered}).Handshake()
	}
	if err := greet(4000); err != nil {
		t.Errorf("a hello of 10 KB: %v", err)
	}
	if greet(30_000) == nil {
		t.Error("a hello of 60 KB was read to its end")
	}
}
