package web_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
)

func TestOnlyATokenForTheBucketMayWrite(t *testing.T) {
	r := newRig(t, apitest.New())
	keys, err := access.New(r.box, []byte(secret)).Create(t.Context(), access.Grant{Role: access.Publisher, Buckets: []string{"menus"}})
	if err != nil {
		t.Fatal(err)
	}
	caterer := "Authorization: Bearer " + keys.Token
	r.publish("/maps/secret", "x")
	r.do("PUT", "/menus/k", "x").want(401, `WWW-Authenticate: Bearer realm="tidewater"`)
	r.do("PUT", "/menus/k", "x", caterer+"0").want(401)
	r.do("DELETE", "/maps/secret", "", caterer).want(403)
	r.get("/menus/k").want(404)
	r.do("PUT", "/menus/k", "x", caterer).want(201)

	r.get("/-/list/").want(401)
	r.get("/-/list/maps/", caterer).want(403)
	r.get("/-/versions/maps/secret", caterer).want(403)
	if listed := r.get("/-/list/m", caterer).want(200).body; strings.Contains(listed, "secret") || !strings.Contains(listed, "menus/k") {
		t.Fatalf("the caterer's listing is %s", listed)
	}
}

func TestConditionalWrites(t *testing.T) {
	r := newRig(t, apitest.New())
	r.asAdmin("PUT", "/b/k", "x", "If-Match: *").want(412)
	one := r.asAdmin("PUT", "/b/k", "one", "If-None-Match: *").want(201)
	r.asAdmin("PUT", "/b/k", "x", "If-None-Match: *").want(412)
	for _, wrong := range []string{`"nonsense"`, "W/" + one.etag(), `"` + one.version() + `-00000000"`} {
		r.asAdmin("PUT", "/b/k", "x", "If-Match: "+wrong).want(412)
	}
	r.asAdmin("PUT", "/b/k", "two", `If-Match: "other", `+one.etag()).want(201)
	r.asAdmin("PUT", "/b/k", "x", "If-Match: "+one.etag()).want(412)
	r.asAdmin("DELETE", "/b/k", "", "If-Match: "+one.etag()).want(412)
	r.get("/b/k").want(200).wantBody("two")
}

func TestDeletionsAndReleases(t *testing.T) {
	r := newRig(t, apitest.New())
	one := r.publish("/b/k", "one")
	for _, mistyped := range []string{"?version=", "?version=%zz", "?version=1;", "?version"} {
		r.asAdmin("DELETE", "/b/k"+mistyped, "").want(400)
	}
	deletion := r.asAdmin("DELETE", "/b/k", "").want(204)
	r.get("/b/k").want(404, "Tidewater-Version: "+deletion.version())
	r.get("/b/k?version=" + one.version()).want(200).wantBody("one")
	r.asAdmin("DELETE", "/b/k?version="+one.version(), "").want(204)
	r.get("/b/k?version=" + one.version()).want(404)
}

// Many clients send all of a body before they read any answer.
func TestARefusalReachesAClientThatIsStillSending(t *testing.T) {
	r := newRig(t, apitest.New())
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	req, _ := http.NewRequest("PUT", r.url+"/b/k", strings.NewReader(strings.Repeat("x", 20_000_000)))
	if err := req.Write(conn); err != nil {
		t.Fatal(err)
	}
	if resp, err := http.ReadResponse(bufio.NewReader(conn), req); err != nil || resp.StatusCode != 401 {
		t.Fatalf("got %v, %v", resp, err)
	}
}

func TestBadUploadsPublishNothing(t *testing.T) {
	r := newRig(t, apitest.New())
	for rest, want := range map[string]int{
		"Content-Length: 100\r\n\r\ncut off":                          400,
		"Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n":              400,
		"Content-Length: 1\r\nContent-Range: bytes 1-1/2\r\n\r\nx":    400,
		"Content-Length: 1\r\nContent-Type: \xff\r\n\r\nx":            400,
		"Content-Length: 68719476737\r\nExpect: 100-continue\r\n\r\n": 413,
	} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(conn, "PUT /b/k HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer %s\r\n%s", access.Root([]byte(secret)).Token, rest)
		conn.(*net.TCPConn).CloseWrite()
		if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || resp.StatusCode != want {
			t.Errorf("%q: got %v, %v; want %d", rest, resp, err, want)
		}
		conn.Close()
	}
	r.get("/b/k").want(404)
}

func TestADeletionThatIsNotUnderstoodIsRefused(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/b/k", "kept")
	r.asAdmin("DELETE", "/b/k?versionId=1", "").want(400)
	r.asAdmin("DELETE", "/b/k", "", "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 GMT").want(400)
	r.asAdmin("DELETE", "/b/k", "", "If-Match: ").want(400)
	r.get("/b/k").wantBody("kept")
}
