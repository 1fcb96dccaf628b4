package service_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestACallWhoseClientMayHaveDroppedACookieIsConfirmedOrRefused(t *testing.T) {
	n := probing(t)
	n.publish("app/menu", []byte("soup"))
	const path = "app/probe.wasm/cat?/objects/menu"
	var full []string
	for _, header := range n.get("north-0", path).header["Set-Cookie"] {
		cookie, _, _ := strings.Cut(header, ";")
		full = append(full, cookie)
	}
	for i := range 150 {
		full = append(full, fmt.Sprint("own", i, "=1"))
	}
	n.cutOff("north-0")
	n.expect(n.get("north-0", path, "Cookie", strings.Join(full, "; ")), 503, "confirm")

	n.world.IsolateSites("south")
	n.start("south-0", "app/probe.wasm")
	latest := n.publish("app/other", []byte("new"))
	answer := n.get("south-0", path, "Cookie", strings.Join(full, "; "))
	n.expect(answer, 200, "soup")
	jar := n.boxes["south-0"].Network.ParseCookies(answer.header["Set-Cookie"]...)
	if held := jar.Seen.Position("app/other"); held < latest {
		t.Errorf("it is held to %d, and may have seen %d", held, latest)
	}
}
