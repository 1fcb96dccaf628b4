package peers

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

// line is three sites in a row, 10 ms apart. The origin belongs in the first, and the second is on the third's way there.
func line() *workload.Workload {
	w := &workload.Workload{Events: workload.List([]workload.Event{
		{Op: workload.Get, Arg: "500000-999999"}, {Op: workload.Get, Arg: "1000000-1999999"}, {Op: workload.Get, Arg: "1500000-1999999"}, {Op: workload.Pause, Box: "far-2"},
	})}
	for i, name := range []string{"near", "middle", "far"} {
		w.Sites = append(w.Sites, workload.Site{Name: name, Boxes: i + 1, UplinkMbit: float64(3000 - 1000*i), BoxMbit: 1000, DiskMB: 50})
		for j, other := range w.Sites {
			w.RTTs = append(w.RTTs, workload.RTT{A: name, B: other.Name, Time: time.Duration(max(2, 10*(i-j))) * time.Millisecond})
		}
	}
	return w
}

func TestTheLayoutFollowsTheNetwork(t *testing.T) {
	l := newLayout(line(), true)
	if l.origin != "near" || len(l.parents) != 1 || l.parents["far"].Name != "middle" {
		t.Errorf("got %+v", l)
	}
	if survey, _ := surveyRanges(line()); survey.sliceBytes != 500_000 {
		t.Errorf("ranges on a grid of 500,000 bytes gave slices of %d", survey.sliceBytes)
	}
}

func TestTheOriginIsNearTheReaders(t *testing.T) {
	w := line()
	w.Sites[0].UplinkMbit = 2000
	w.Sites[2].UplinkMbit = 2000
	w.Events = workload.List([]workload.Event{{Op: workload.Get, Box: "near-0"}})
	if site := originSite(w); site != "near" {
		t.Errorf("the origin is in %s, drawn there by boxes that nobody reads from", site)
	}
}

func TestAMissingProgramIsAnError(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	if _, err := Nginx(Options{})(t.Context(), system.Config{Workload: line(), Dir: t.TempDir()}); err == nil {
		t.Error("nginx started without being on the PATH")
	}
}

func TestACacheNetwork(t *testing.T) {
	for _, c := range []cache{nginx{}, varnish{}} {
		for _, regions := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/regions=%v", c.program(), regions), func(t *testing.T) {
				if _, err := find(c.program()); err != nil && os.Getenv("CI") != "true" {
					t.Skip(err)
				}
				s, err := starter(c, Options{Regions: regions})(t.Context(), system.Config{Workload: line(), Dir: t.TempDir()})
				if err != nil {
					t.Fatal(err)
				}
				defer s.Close()
				exercise(t, s.(*network))
			})
		}
	}
}

func exercise(t *testing.T, n *network) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	read := func(box string, c content.Content, first, last int64) {
		t.Helper()
		request, _ := http.NewRequest(http.MethodGet, "http://"+n.byName[box].Addr+n.Target(c.Name, c.Number), nil)
		if last-first+1 < c.Size {
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, last))
		}
		answer, err := n.client.Do(request)
		if err != nil {
			t.Error(err)
			return
		}
		defer answer.Body.Close()
		got, _ := io.ReadAll(answer.Body)
		want, _ := io.ReadAll(io.LimitReader(c.From(first), last-first+1))
		if !bytes.Equal(got, want) || answer.ContentLength != int64(len(want)) {
			t.Errorf("%s gave status %d and %d bytes for %d-%d of %+v", box, answer.StatusCode, len(got), first, last, c)
		}
		if want := fmt.Sprintf("bytes %d-%d/%d", first, last, c.Size); request.Header.Get("Range") != "" && answer.Header.Get("Content-Range") != want {
			t.Errorf("%s gave the range %q, not %q", box, answer.Header.Get("Content-Range"), want)
		}
	}
	clip := content.Content{Name: "clips/a b.mp4", Number: 1, Size: 3_100_000}
	page := content.Content{Name: "pages/p&q", Number: 2, Size: 20_000}
	empty := content.Content{Name: "pages/empty", Number: 3}
	n.Preload(t.Context(), "near-0", clip)
	n.Preload(t.Context(), "near-0", empty)
	must(n.Settle(t.Context()))
	_, err := n.Publish(t.Context(), nil, "far-1", page)
	must(err)

	// A range of a large object costs no more than its slice.
	before := n.ground.Counts()
	read("far-0", clip, 2_500_000, 2_999_999)
	if in := n.ground.Counts().Since(before).In["far"]; in > 600_000 {
		t.Errorf("a range of 500,000 bytes brought in %d", in)
	}

	// Once one box has read an object, its site-mates' reads stay in the site.
	read("far-0", clip, 0, clip.Size-1)
	before = n.ground.Counts()
	var crowd sync.WaitGroup
	for _, box := range []string{"far-0", "far-1", "far-2"} {
		crowd.Go(func() { read(box, clip, 0, clip.Size-1) })
	}
	crowd.Wait()
	if in := n.ground.Counts().Since(before).In["far"]; in > clip.Size/2 {
		t.Errorf("a cached clip brought in %d more bytes", in)
	}
	for _, b := range n.boxes {
		read(b.Name, clip, 499_000, 1_200_000)
		read(b.Name, page, 10, 99)
		read(b.Name, page, 0, page.Size-1)
		read(b.Name, empty, 0, -1)
		read(b.Name, clip, 3_000_000, clip.Size-1)
	}

	// With both of its site-mates and the whole regional parent gone, a box still serves.
	must(n.Kill("far-1"))
	must(n.Pause("far-2"))
	must(n.Kill("middle-0"))
	must(n.Kill("middle-1"))
	for number := range uint64(6) {
		c := content.Content{Name: "pages/late", Number: 10 + number, Size: 1000}
		n.origin.add(c)
		read("far-0", c, 0, c.Size-1)
	}
	must(n.Resume("far-2"))
	must(n.Start("far-1"))
	must(n.awaitStart(t.Context(), n.byName["far-1"]))
	must(insist(t.Context(), func() error { return get(t.Context(), n.client, "http://"+n.byName["far-1"].Addr+"/warm/origin/") }))
	read("far-1", page, 0, page.Size-1)
}
