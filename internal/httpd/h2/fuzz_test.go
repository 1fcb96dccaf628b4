package h2_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/net/http2"
)

// describe answers with all that a handler can tell of a whole request.
func describe(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	for _, name := range []string{"Host", "Trailer", "Expect"} { // net/http keeps the first, and takes the others for itself
		r.Header.Del(name)
	}
	fmt.Fprintf(w, "%q %q %q %q %q %q %d %q", r.Method, r.Host, r.RequestURI, r.URL.Path, r.URL.RawQuery, r.Header, r.ContentLength, body)
}

// meaning is what a server makes of a request, or is empty if it refuses that.
func meaning(t *testing.T, addr string, header []byte, split int, body []byte) string {
	c := dial(t, addr)
	defer c.conn.Close()
	split = min(split, len(header))
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: header[:split], EndStream: len(body) == 0, PadLength: uint8(split % 3)})
	c.WriteContinuation(1, true, header[split:])
	if len(body) > 0 {
		c.WriteDataPadded(1, false, body[:len(body)/2], make([]byte, split%5))
		c.WriteData(1, true, body[len(body)/2:])
	}
	var said []byte
	c.until(func(frame http2.Frame) bool {
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			return f.PseudoValue("status") > "200" || f.StreamEnded()
		case *http2.DataFrame:
			said = append(said, f.Data()...)
			return f.StreamEnded()
		case *http2.RSTStreamFrame, *http2.GoAwayFrame:
			said = nil
			return true
		}
		return false
	})
	return string(said)
}

// differ gives a check that what this package serves means the same to net/http. It may refuse more, as RFC 9113 asks.
func differ(f *testing.F) func(t *testing.T, header []byte, split int, body []byte) (isServed bool) {
	ours := serve(f, describe)
	theirs := httptest.NewUnstartedServer(http.HandlerFunc(describe))
	theirs.EnableHTTP2 = true
	theirs.Config.ErrorLog = log.New(io.Discard, "", 0)
	theirs.StartTLS()
	f.Cleanup(theirs.Close)
	return func(t *testing.T, header []byte, split int, body []byte) bool {
		if len(header) > 400 || len(body) > 400 { // so that any answer fits its window
			t.Skip()
		}
		got := meaning(t, ours.addr, header, split, body)
		if got == "" {
			return false
		}
		if want := meaning(t, theirs.Listener.Addr().String(), header, split, body); got != want {
			t.Fatalf("%q means\n%s\nbut to net/http\n%s", header, got, want)
		}
		return true
	}
}

const put = ":method\nPUT\n:scheme\nhttps\n:authority\nbox\n:path\n/b//a%20b?version=3&x\n"

// wellFormed says of some headers whether they are, with a body of four bytes.
var wellFormed = map[string]bool{
	put:                       true,
	put + "content-length\n4": true,
	put + "cookie\na=b\nrange\n1\ncookie\nc=d":   true,
	put + "te\ntrailers\nexpect\n100-continue":   true,
	put + "host\nbox":                            true,
	put + "host\nother":                          false,
	put + "content-length\n5":                    false,
	put + "content-length\n+4":                   false,
	put + "content-length\n4\ncontent-length\n3": false,
	put + "transfer-encoding\nchunked":           false,
	put + "Upper\ncase":                          false,
	put + "a\nb\rc":                              false,
	put + "a\nb\n:path\n/":                       false,
	":method\nPUT\n:scheme\nhttps\n:path\n/%zz":  false,
}

func FuzzFieldsMeanTheSameToNetHTTP(f *testing.F) {
	check := differ(f)
	for lines := range wellFormed {
		f.Add(lines, uint8(len(lines)/3), []byte("body"))
	}
	f.Fuzz(func(t *testing.T, lines string, split uint8, body []byte) {
		isServed := check(t, block(strings.Split(lines, "\n")...), int(split), body)
		if want, isKnown := wellFormed[lines]; isKnown && len(body) == 4 && isServed != want {
			t.Errorf("was %q served? %v", lines, isServed)
		}
	})
}

func FuzzPackedHeadersMeanTheSameToNetHTTP(f *testing.F) {
	check := differ(f)
	f.Add(request("GET", "/b/k?a", "accept", "*/*", "accept", "*/*"), uint8(5))
	f.Fuzz(func(t *testing.T, header []byte, split uint8) { check(t, header, int(split), nil) })
}

// Each four bytes of a recipe choose a frame's type, flags, stream and payload.
func FuzzAnyFramesLeaveThePortServing(f *testing.F) {
	p := serve(f, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		sized(w, r)
	})
	payloads := [][]byte{
		request("GET", "/100000"), request("PUT", "/9"), request("PUT", "/0", "content-length", "4"), block("a", "b"), nil,
		{0, 0, 0, 8}, {0, 0, 0, 0}, {0x7f, 0xff, 0xff, 0xff}, {0, 4, 0, 0, 0, 0}, {0, 4, 0, 1, 0, 0}, make([]byte, 8), {0, 0, 0, 1, 0},
	}
	f.Add([]byte{1, 5, 1, 0, 1, 4, 3, 2, 0, 1, 3, 5, 4, 0, 0, 8, 8, 0, 1, 5, 3, 0, 1, 5})
	f.Fuzz(func(t *testing.T, recipe []byte) {
		c := dial(t, p.addr)
		for ; len(recipe) >= 4; recipe = recipe[4:] {
			c.WriteRawFrame(http2.FrameType(recipe[0]%11), http2.Flags(recipe[1]), uint32(recipe[2]%8), payloads[int(recipe[3])%len(payloads)])
			if recipe[2] >= 128 {
				c.flush()
			}
		}
		c.flush()
		c.conn.CloseWrite()
		io.Copy(io.Discard, c.conn)
		eventually(t, "nothing is held", func() bool { return p.held() == 0 })
	})
}
