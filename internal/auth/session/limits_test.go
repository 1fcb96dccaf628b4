package session

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestAJarWithNoLimitStaysWithinAProxysEightKilobytesAfterAnyBurst(t *testing.T) {
	c := new(client)
	c.burst(400, 1e6)
	var symptom error
	if sent := len(c.header()); sent > nginxRequestBytes {
		symptom = fmt.Errorf("it sends %d bytes of cookies", sent)
	}
	knownbug.Expect(t, "cookie-burst-locks-out", symptom)
}
