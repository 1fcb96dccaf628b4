package tools

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestWritesAbandonedAtAPausedOrCutOffBoxUndoNoLaterOnesAtAnother(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 1)
	var status struct{ Leader string }
	harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
	followers := n.Where(func(b *harness.Box) bool { return b.Name != status.Leader })
	slow := followers[0]
	other := followers[1]
	root := []string{"Authorization", "Bearer " + n.Token}
	for _, fault := range []struct {
		bucket     string
		begin, end func()
	}{
		{bucket: "paused", begin: slow.Pause, end: slow.Resume},
		{bucket: "cut", begin: func() { n.Cut(slow.Site) }, end: n.Heal},
	} {
		folder := "/" + fault.bucket + "/"
		slow.Publish(fault.bucket+"/first", nil) // S3 makes no bucket
		atS3 := func(method, key string) string {
			return presign(t, method, slow.S3URL+folder+key, n.S3.AccessKey, n.S3.SecretKey)
		}
		settings := "/v1/buckets/" + fault.bucket
		requests := []struct{ method, url, token, body string }{
			{method: "PUT", url: slow.URL + folder + "a", token: n.Token, body: "old"},
			{method: "DELETE", url: slow.URL + folder + "b", token: n.Token},
			{method: "PUT", url: atS3("PUT", "c"), body: "old"},
			{method: "DELETE", url: atS3("DELETE", "d")},
			{method: "POST", url: atS3("POST", "?delete"), body: "<Delete><Object><Key>e</Key></Object></Delete>"},
			{method: "PATCH", url: slow.AdminURL + settings, token: n.Token, body: `{"fallback": "old"}`},
		}
		fault.begin()
		var leavers []func() error
		var answers []func() int
		for _, r := range requests {
			conn := open(t, r.method, r.url, r.token, len(r.body))
			io.WriteString(conn, r.body)
			leavers = append(leavers, conn.CloseWrite)
			answers = append(answers, func() int { return harness.StatusOn(t, conn) })
		}
		time.Sleep(300 * time.Millisecond) // for a box that is running to begin its commits
		for _, leave := range leavers {
			harness.Must(t, leave())
		}
		var later []harness.Object
		for _, key := range []string{"a", "b", "c", "d", "e"} {
			later = append(later, other.Publish(fault.bucket+"/"+key, []byte("new")))
		}
		harness.Must(t, harness.Do("PATCH", other.AdminURL+settings, []byte(`{"fallback": "new"}`), root...).Has(http.StatusOK))
		fault.end()
		for _, answer := range answers {
			answer()
		}
		harness.Within(t, 3*harness.VisibleIn, "a write at the box that was away", func() error {
			return slow.Put(fault.bucket+"/last", nil).Has(http.StatusCreated)
		})
		for _, o := range later {
			if err := slow.Get(o.Name).Is(o); err != nil {
				t.Errorf("%s: %v", o.Name, err)
			}
		}
		var buckets map[string]struct{ Fallback string }
		harness.Must(t, slow.Admin("/v1/buckets", &buckets))
		if fallback := buckets[fault.bucket].Fallback; fallback != "new" {
			t.Errorf("the fallback of bucket %s is %q", fault.bucket, fallback)
		}
	}
}

// abandonBehindALingerer has three clients write a name at a box. The first to connect sends last,
// and hangs up a moment after its turn has come. The second hangs up at once, and only then does the
// third begin, and wait for its answer.
func abandonBehindALingerer(t *testing.T, b *harness.Box, name string, linger time.Duration) {
	address, err := url.Parse(b.URL)
	harness.Must(t, err)
	lingerer, err := net.Dial("tcp", address.Host)
	harness.Must(t, err)
	defer lingerer.Close()
	put := func(body string) *net.TCPConn {
		conn := open(t, "PUT", b.URL+"/"+name, b.Token, len(body))
		io.WriteString(conn, body)
		time.Sleep(10 * time.Millisecond)
		return conn
	}
	for range 3 { // so that there is a line
		put("earlier")
	}
	put("abandoned").Close()
	confirmed := put("confirmed")
	fmt.Fprintf(lingerer, "PUT /%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 4\r\n\r\nlast", name, address.Host, b.Token)
	if status := harness.StatusOn(t, confirmed); status != http.StatusCreated {
		t.Fatalf("%s: a write whose client waited got %d", name, status)
	}
	time.Sleep(linger)
}

func TestAnAbandonedWriteDoesNotPassAConfirmedOneBehindAnEarlierUnansweredOne(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 1)
	var status struct{ Leader string }
	harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
	var names []string
	for _, b := range n.Where(func(b *harness.Box) bool { return b.Name != status.Leader }) {
		for linger := range 3 {
			name := fmt.Sprint("boards/", b.Name, "/", linger)
			abandonBehindALingerer(t, b, name, time.Duration(linger)*5*time.Millisecond)
			names = append(names, name)
		}
	}
	time.Sleep(2 * time.Second) // for the unanswered writes to end
	for _, name := range names {
		if a := n.Boxes[0].Get(name); a.Status != http.StatusOK || string(a.Body) == "abandoned" {
			t.Errorf("%s: %d, with %q", name, a.Status, a.Body)
		}
	}
}
