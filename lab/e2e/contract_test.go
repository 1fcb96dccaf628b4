package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestRangesAndConditionsAtEveryBox(t *testing.T) {
	t.Parallel()
	const size = 1_200_000
	n := harness.Start(t, 3, 2)
	old := n.Boxes[0].Publish("clips/goal", harness.Noise("old", size))
	o := n.Boxes[0].Publish(old.Name, harness.Noise("new", size))
	for _, b := range n.Boxes {
		for _, c := range []struct {
			header   []string
			status   int
			from, to int
		}{
			{header: []string{"Range", "bytes=-1"}, status: 206, from: size - 1, to: size},
			{header: []string{"Range", "bytes=65535-65536"}, status: 206, from: 65535, to: 65537},
			{header: []string{"Range", "bytes=1000000-"}, status: 206, from: 1_000_000, to: size},
			{header: []string{"Range", "bytes=5-99999999999999999999"}, status: 206, from: 5, to: size},
			{header: []string{"Range", "bytes=-9999999"}, status: 206, from: 0, to: size},
			{header: []string{"Range", "bytes=0-0", "If-Range", o.ETag}, status: 206, from: 0, to: 1},
			{header: []string{"Range", "bytes=0-0", "If-Range", old.ETag}, status: 200, from: 0, to: size},
			{header: []string{"Range", "bytes=0-0", "If-Range", "W/" + o.ETag}, status: 200, from: 0, to: size},
			{header: []string{"Range", "bytes=9999999-", "If-Range", old.ETag}, status: 200, from: 0, to: size},
			{header: []string{"Range", "furlongs=0-1"}, status: 200, from: 0, to: size},
			{header: []string{"Range", "bytes=-0"}, status: 416},
			{header: []string{"Range", "bytes=1200000-"}, status: 416},
			{header: []string{"If-None-Match", old.ETag}, status: 200, from: 0, to: size},
			{header: []string{"If-None-Match", `"theirs", W/` + o.ETag}, status: 304},
			{header: []string{"If-None-Match", "*"}, status: 304},
			{header: []string{"If-None-Match", o.ETag, "Range", "bytes=9999999-"}, status: 304},
		} {
			a := b.Get(o.Name, append(c.header, "Tidewater-Min-Version", fmt.Sprint(o.Version))...)
			span := map[int]string{206: fmt.Sprintf("bytes %d-%d/%d", c.from, c.to-1, size), 416: fmt.Sprint("bytes */", size)}[c.status]
			if err := a.Has(c.status); err != nil || a.Header.Get("Content-Range") != span ||
				c.status != 416 && (!bytes.Equal(a.Body, o.Bytes[c.from:c.to]) || a.Header.Get("ETag") != o.ETag) {
				t.Errorf("%v: %d bytes, %v, %v", c.header, len(a.Body), a.Header, err)
			}
		}
		pinned := b.Get(fmt.Sprint(o.Name, "?version=", old.Version))
		if err := pinned.Is(old); err != nil || !strings.Contains(pinned.Header.Get("Cache-Control"), "immutable") {
			t.Errorf("the old version by number: %v, %v", pinned.Header, err)
		}
		harness.Must(t, b.Get(fmt.Sprint("clips/another?version=", o.Version)).Refuses(http.StatusNotFound))
		if head := harness.Do(http.MethodHead, b.URL+"/"+o.Name, nil); head.Header.Get("Content-Length") != strconv.Itoa(size) || head.Version() != o.Version {
			t.Errorf("HEAD: %v", head.Header)
		}
	}
}

func TestOddButLawfulPublishes(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 2, 2)
	b := n.Boxes[0]
	twin := harness.Noise("twin", 70_000)
	objects := []harness.Object{b.Publish("odd/empty", nil), b.Publish("odd/one", twin), b.Publish("odd/two", twin)}
	for _, key := range []string{"a//b", "a/b", "a/b/", "caf%C3%A9%20%3F%23%25+x", "-/run/x", strings.Repeat("k", 1024)} {
		objects = append(objects, b.Publish("odd/"+key, []byte(key)))
	}

	unsized := harness.Noise("unsized", 3_000_000)
	request, err := http.NewRequest(http.MethodPut, b.URL+"/odd/unsized", io.MultiReader(bytes.NewReader(unsized)))
	harness.Must(t, err)
	request.Header.Set("Authorization", "Bearer "+n.Token)
	response, err := http.DefaultClient.Do(request)
	harness.Must(t, err)
	response.Body.Close()
	objects = append(objects, harness.Answer{Header: response.Header}.Published("odd/unsized", unsized))

	// Erasing one of two versions with the same bytes leaves the other its own copies.
	harness.Must(t, b.Delete(fmt.Sprint("odd/one?version=", objects[1].Version)).Has(http.StatusNoContent))
	objects = append(objects[:1], objects[2:]...)
	readEverywhere(t, n.Boxes, objects...)
	harness.Must(t, harness.OnFloor(n.Boxes, objects...))
}

func TestOfRivalConditionalPublishesExactlyOneWins(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	condition := []string{"If-None-Match", "*"}
	for round := range 6 {
		answers := make([]harness.Answer, 2*len(n.Boxes))
		body := func(i int) []byte { return fmt.Append(nil, round, "/", i) }
		var rivals sync.WaitGroup
		for i := range answers {
			rivals.Go(func() { answers[i] = n.Boxes[i/2].Put("lock/one", body(i), condition...) })
		}
		rivals.Wait()
		var winners []harness.Object
		for i, a := range answers {
			if a.Status == http.StatusCreated {
				winners = append(winners, a.Published("lock/one", body(i)))
			} else {
				harness.Must(t, a.Refuses(http.StatusPreconditionFailed))
			}
		}
		if len(winners) != 1 {
			t.Fatalf("%v had %d winners", condition, len(winners))
		}
		// No waiting: the next round's boxes may not have heard of this one.
		condition = []string{"If-Match", winners[0].ETag}
		if round == 2 {
			harness.Must(t, n.Boxes[0].Delete("lock/one").Has(http.StatusNoContent))
			harness.Must(t, n.Boxes[5].Put("lock/one", nil, condition...).Refuses(http.StatusPreconditionFailed))
			condition = []string{"If-None-Match", "*"}
		}
	}
}
