package express

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

const plain = "GET /b/k HTTP/1.1\r\nHost: box\r\n"

func TestAnythingButAPlainReadIsLeftAlone(t *testing.T) {
	for _, text := range []string{
		plain, // not yet whole
		plain + "Content-Length: 5\r\n\r\n",
		plain + "content-length : 5\r\n\r\n",
		plain + "transfer-encoding: chunked\r\n\r\n",
		plain + "Transfer-Encoding: identity\r\n\r\n",
		plain + "Expect: 100-continue\r\n\r\n",
		plain + "Connection: close\r\n\r\n",
		"GET /b/k HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"GET /b/k HTTP/1.1\r\n\r\n",
		"GET /b/%zz HTTP/1.1\r\nHost: box\r\n\r\n",
		"GET http://box/b/k HTTP/1.1\r\nHost: box\r\n\r\n",
		"PUT /b/k HTTP/1.1\r\nHost: box\r\n\r\n",
	} {
		if new(Request).parse([]byte(text)) != 0 {
			t.Errorf("took %q", text)
		}
	}
}

// Two parsers on one connection must not disagree about what a request says, or where it ends.
func FuzzWhatIsTakenMeansTheSameToNetHTTP(f *testing.F) {
	f.Add(plain + "\r\n" + plain + "\r\n")
	f.Add("HEAD /b//a%20b+c?version=3&x HTTP/1.1\r\nhost: box\r\nrange:bytes=1-\t\r\nCookie: a=b\r\nCOOKIE: c=d\r\n\r\n")
	f.Add(plain + "If-None-Match: \"1\",\r\n \"2\"\r\nPrefer: wait=3\r\n\r\nrest")
	f.Add(plain + "Range: a\nContent-Length: 3\n\nabc")
	f.Add("GET /b/k?a#b HTTP/1.1\nHost: box\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		var ours Request
		data := []byte(text)
		taken := ours.parse(data)
		if string(data) != text {
			t.Fatal("the bytes were changed, and can't be put back")
		}
		if taken == 0 {
			return
		}
		source := strings.NewReader(text)
		reader := bufio.NewReader(source)
		theirs, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatal(err)
		}
		if length := len(text) - source.Len() - reader.Buffered(); taken != length || theirs.Body != http.NoBody {
			t.Fatalf("took %d bytes of %d, and a body of %d", taken, length, theirs.ContentLength)
		}
		if ours.Path != theirs.URL.Path || ours.RawQuery != theirs.URL.RawQuery || ours.Head != (theirs.Method == http.MethodHead) {
			t.Fatalf("%q ? %q is not %v", ours.Path, ours.RawQuery, theirs.URL)
		}
		for _, name := range []string{"Range", "Cookie", "If-None-Match", "Prefer"} {
			if got, want := ours.Joined(name, "|"), strings.Join(theirs.Header[name], "|"); got != want || ours.First(name) != theirs.Header.Get(name) {
				t.Fatalf("%s is %q, not %q", name, got, want)
			}
		}
	})
}
