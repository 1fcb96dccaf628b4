package mesh

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"
)

func TestCertificatesThatAreFarLongerThanAnyBoxsAreNotRead(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b := w.pair(nil)
		isLetIn := func(copies int) bool {
			before := b.traffic.handshakes.Load()
			socket, err := w.dial(t.Context(), a, "b")
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			config := a.baseConfig()
			own := &config.Certificates[0]
			own.Certificate = slices.Repeat(own.Certificate[:1], copies)
			_ = tls.Client(socket, config).Handshake() // which ends before the server has judged
			time.Sleep(100 * time.Millisecond)
			return b.traffic.handshakes.Load() > before
		}
		if isLetIn(100) {
			t.Error("a chain of 100 certificates was read to its end")
		}
		if !isLetIn(2) {
			t.Error("a chain of two was refused")
		}
	})
}
