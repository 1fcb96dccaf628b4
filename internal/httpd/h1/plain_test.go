package h1

import (
	"bufio"
	"net/http"
	"net/textproto"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/httpd/exchange"
)

const plain = "GET /b/k HTTP/1.1\r\nHost: box\r\n"

func TestAnythingButAPlainReadIsLeftAlone(t *testing.T) {
	for _, text := range []string{
		plain, // not yet whole
		plain + "Content-Length: 5\r\n\r\n",
		plain + "content-length : 5\r\n\r\n",
		plain + "transfer-encoding: chunked\r\n\r\n",
		plain + "Transfer-Encoding: identity\r\n\r\n",
		plain + "Accept: a\r\n b\r\nContent-Length: 32\n\r\n" + plain + "\r\n", // its body is a request
		plain + "Accept: a\r\n\tb\r\n\r\n",
		plain + "Accept: a\nRange: bytes=1-\r\n\r\n",
		plain + "Expect: 100-continue\r\n\r\n",
		plain + "Connection: close\r\n\r\n",
		"GET /b/k HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"GET /b/k HTTP/1.1\r\n\r\n",
		"GET /b/%zz HTTP/1.1\r\nHost: box\r\n\r\n",
		"GET http://box/b/k HTTP/1.1\r\nHost: box\r\n\r\n",
		"PUT /b/k HTTP/1.1\r\nHost: box\r\n\r\n",
	} {
		if parsePlain(new(exchange.Request), []byte(text)) != 0 {
			t.Errorf("took %q", text)
		}
	}
}

// Two parsers on one connection must not disagree about what a request says, or where it ends.
func mustMeanTheSameToNetHTTP(t *testing.T, text string) {
	var ours exchange.Request
	data := []byte(text)
	taken := parsePlain(&ours, data)
	if string(data) != text {
		t.Fatalf("%q was changed, and can't be put back", text)
	}
	if taken == 0 {
		return
	}
	source := strings.NewReader(text)
	reader := bufio.NewReader(source)
	theirs, err := http.ReadRequest(reader)
	if err != nil {
		t.Fatalf("%q was taken, but net/http says: %v", text, err)
	}
	length := len(text) - source.Len() - reader.Buffered()
	if taken != length || theirs.Body != http.NoBody || theirs.Close {
		t.Fatalf("%q: took %d bytes of %d; net/http has a body of %d, and closes: %v", text, taken, length, theirs.ContentLength, theirs.Close)
	}
	if ours.Path != theirs.URL.Path || ours.RawQuery != theirs.URL.RawQuery || ours.Head != (theirs.Method == http.MethodHead) {
		t.Fatalf("%q: %q ? %q is not %v", text, ours.Path, ours.RawQuery, theirs.URL)
	}

	// ReadRequest moves Host out of the headers, and makes a Cache-Control of Pragma.
	_, block, _ := strings.Cut(text, "\n")
	want, _ := textproto.NewReader(bufio.NewReader(strings.NewReader(block))).ReadMIMEHeader()
	lines := 0
	for name, values := range want {
		lines += len(values)
		if ours.Joined(name, "|") != strings.Join(values, "|") || ours.First(name) != values[0] {
			t.Fatalf("%q: %s is %q, not %q", text, name, ours.Joined(name, "|"), values)
		}
	}
	if len(ours.Fields) != lines {
		t.Fatalf("%q has %d headers, not %d", text, lines, len(ours.Fields))
	}
}

func FuzzWhatIsTakenMeansTheSameToNetHTTP(f *testing.F) {
	f.Add(plain + "\r\n" + plain + "\r\n")
	f.Add("HEAD /b//a%20b+c?version=3&x HTTP/1.1\r\nhost: box\r\nrange:bytes=1-\t\r\nCookie: a=b\r\nCOOKIE: c=d\r\n\r\n")
	f.Add(plain + "If-None-Match: \"1\",\r\n \"2\"\r\nPrefer: wait=3\r\n\r\nrest")
	f.Add(plain + "Range: a\nContent-Length: 3\n\nabc")
	f.Add("GET /b/k?a#b HTTP/1.1\nHost: box\n\r\n")
	f.Fuzz(mustMeanTheSameToNetHTTP)
}

// Parsers differ on odd lines in odd orders, which changing one byte at a time seldom arrives at.
// So these requests are made of whole lines: each byte of a recipe chooses a line and its ending.
var (
	oddLines = []string{
		"", "Accept: a", " folded", "\tfolded", " ", "Host: other", "Content-Length: 3", "content-length : 3",
		"Transfer-Encoding: chunked", "Connection: keep-alive, Close", "no colon", "Two Words: a", "GET /b/other HTTP/1.1",
	}
	oddEndings = []string{"\r\n", "\n", "\r", "\r\r\n"}
)

func requestFrom(recipe []byte) string {
	var text strings.Builder
	text.WriteString(plain)
	for _, choice := range recipe {
		text.WriteString(oddLines[int(choice)/len(oddEndings)%len(oddLines)])
		text.WriteString(oddEndings[int(choice)%len(oddEndings)])
	}
	text.WriteString("\r\n" + plain + "\r\n")
	return text.String()
}

func FuzzOddLinesMeanTheSameToNetHTTP(f *testing.F) {
	f.Add([]byte{4})
	f.Fuzz(func(t *testing.T, recipe []byte) { mustMeanTheSameToNetHTTP(t, requestFrom(recipe)) })
}

func TestEveryThreeOddLinesMeanTheSameToNetHTTP(t *testing.T) {
	choices := byte(len(oddLines) * len(oddEndings))
	for first := range choices {
		for second := range choices {
			for third := range choices {
				mustMeanTheSameToNetHTTP(t, requestFrom([]byte{first, second, third}))
			}
		}
	}
}
