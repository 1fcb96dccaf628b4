package sites

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestTextIsServedInEachEncodingAndKeptPlainOnTheFloor(t *testing.T) {
	t.Parallel()
	n := start(t, 4, 1)
	near := n.Boxes[0]
	far := n.Boxes[3]
	text := prose(1, 2_000_000)
	o := near.Publish("app/timetable.json", text)
	n.settle()
	tags := map[string]bool{}
	for accepted, encoding := range map[string]string{"gzip, deflate, br": "br", "br;q=0.5, gzip": "gzip", "br;q=0": "", "*": "br", "zstd": ""} {
		a := far.Get(o.Name, "Accept-Encoding", accepted)
		harness.Must(t, is(a, encoding, text))
		tag := a.Header.Get("Etag")
		head := harness.Do("HEAD", far.URL+"/"+o.Name, nil, "Accept-Encoding", accepted)
		tags[tag] = true
		if a.Version() != o.Version || a.Header.Get("Vary") != "Accept-Encoding" || head.Header.Get("Content-Length") != fmt.Sprint(len(a.Body)) {
			t.Errorf("for %q, GET has %v, and HEAD %v", accepted, a.Header, head.Header)
		}
		if again := far.Get(o.Name, "Accept-Encoding", accepted, "If-None-Match", tag); again.Status != 304 || again.Header.Get("Etag") != tag {
			t.Errorf("revalidating %s gave %d, %v", tag, again.Status, again.Header)
		}
		// A download that began compressed can't go on with plain bytes.
		resumed := far.Get(o.Name, "Accept-Encoding", accepted, "Range", "bytes=70000-70099", "If-Range", tag)
		if encoding != "" {
			harness.Must(t, is(resumed, "", text))
		} else if resumed.Status != 206 || string(resumed.Body) != string(text[70000:70100]) {
			t.Errorf("a range gave %d, %v", resumed.Status, resumed.Header)
		}
	}
	if len(tags) != 3 {
		t.Errorf("the three forms have the tags %v", tags)
	}
	harness.Must(t, harness.OnFloor(n.Boxes, o))
	n.awaitFiles("encoded", 6)

	// None of these leaves a compressed form.
	noise := near.Publish("app/noise.txt", harness.Noise("noise", 100_000))
	harness.Must(t, is(near.Get(noise.Name, "Accept-Encoding", "br"), "", harness.Noise("noise", 100_000)))
	near.Publish("app/film.mp4", text)
	harness.Must(t, near.Put(o.Name, prose(2, 5000), "If-None-Match", "*").Refuses(412))
	n.awaitFiles("encoded", 6)

	tag := near.Get(o.Name, "Accept-Encoding", "gzip").Header.Get("Etag")
	harness.Must(t, near.Put(o.Name, []byte("{}"), "If-Match", tag).Has(201))
	harness.Must(t, is(far.Get(fmt.Sprint(o.Name, "?version=", o.Version), "Accept-Encoding", "br"), "br", text))
	harness.Must(t, near.Delete(fmt.Sprint(o.Name, "?version=", o.Version)).Has(204))
	n.awaitFiles("encoded", 0)
}

func TestACorruptFormIsNeverServed(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	text := prose(1, 20_000)
	o := n.Boxes[0].Publish("app/main.js", text)
	n.settle()
	spoil := func(boxes ...*harness.Box) {
		for _, b := range boxes {
			files, _ := filepath.Glob(filepath.Join(b.DataDir, "encoded", "*"))
			for _, file := range files {
				content, err := os.ReadFile(file)
				harness.Must(t, err)
				content[len(content)/2] = ^content[len(content)/2]
				harness.Must(t, os.WriteFile(file, content, 0o600))
			}
		}
	}
	spoil(n.Boxes[1:]...)
	harness.Must(t, is(n.Boxes[1].Get(o.Name, "Accept-Encoding", "br"), "br", text))

	// With every copy of a form gone, the plain bytes still answer.
	o = n.Boxes[0].Publish("app/other.js", text)
	n.settle()
	spoil(n.Boxes...)
	harness.Must(t, is(n.Boxes[2].Get(o.Name, "Accept-Encoding", "br"), "", text))
}
