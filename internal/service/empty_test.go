package service_test

import "testing"

func TestAServicesEncodingOfNothingIsSaidToBeEmpty(t *testing.T) {
	a := probing(t).do("north-0", "POST", "/-/run/app/probe.wasm/raw", "Content-Encoding: br\n\n;")
	if a.header.Get("Tidewater-Decoded-Length") != "0" {
		t.Errorf("got %d with %v", a.status, a.header)
	}
}
