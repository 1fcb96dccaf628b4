package service_test

import (
	"strings"
	"testing"
)

func TestACutOffBoxRunsACallWithFiftyCookiesOnlyForAClientThatKeepsMore(t *testing.T) {
	n := probing(t)
	n.publish("app/menu", []byte("soup"))
	const path = "app/probe.wasm/cat?/objects/menu"
	n.start("north-0", "app/probe.wasm")
	cookies := strings.Repeat("own=1; ", 50)
	for _, header := range n.get("north-0", path).header["Set-Cookie"] {
		cookie, _, _ := strings.Cut(header, ";")
		cookies += cookie + "; "
	}
	n.cutOff("north-0")
	n.expect(n.get("north-0", path, "Cookie", cookies), 503, "confirm")
	n.expect(n.get("north-0", path, "Cookie", cookies, "User-Agent", "curl/8"), 200, "soup")
}
