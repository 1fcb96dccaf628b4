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

func TestASmallJarForgetsNothingIfItSendsOneRequestAtATime(t *testing.T) {
	for kind, jar := range map[string]client{
		"it keeps 30 cookies":                 {room: 30},
		"it keeps 100 under a browser's name": {room: 100, isChromium: true},
		"it keeps one":                        {keepsOne: true},
	} {
		t.Run(kind, func(t *testing.T) {
			jar.stream(200, 1, nil)
			jar.mustRemember(t)
		})
	}
}
