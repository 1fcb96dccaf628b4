package doors

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// fallBehind makes some changes while the late site is cut off, so that it holds none of their copies, and heals the cut for all but entries.
func (s *scene) fallBehind(change func()) {
	s.starve(s.laggards())
	s.world.IsolateSites(s.late.Site)
	change()
	s.world.Heal()
	time.Sleep(3 * version.VisibleIn)
}

func TestKnownIssueALateBoxFindsInACutWhatItsSiteMateFetchedByAnExcerpt(t *testing.T) {
	var symptom error
	playScene(t, func(s *scene) {
		mate := s.boxes[len(s.boxes)-2]
		get := probe{method: "GET", host: address, path: "/docs/tile0"}
		s.fallBehind(func() { s.publishTiles(1) })
		want := mate.ask(get)
		if head := s.late.ask(probe{method: "HEAD", host: get.host, path: get.path}); head.status != http.StatusOK || head.version != want.version {
			s.Fatalf("one box gave %+v, and the other %+v", want, head)
		}
		s.world.IsolateSites(s.late.Site)
		time.Sleep(time.Minute)
		if again := mate.ask(get); again.body != want.body {
			s.Fatalf("in the cut the site-mate gave %+v", again)
		}
		if got := s.late.ask(get); got.status == http.StatusServiceUnavailable {
			symptom = fmt.Errorf("it refused what its site-mate serves: %s", got.body)
		} else if got.body != want.body {
			s.Errorf("it gave %+v", got)
		}
	})
	knownbug.Expect(t, "late-site-mates-hide-their-copies-in-a-cut", symptom)
}

// These links have no bandwidth, so a long round trip stands for the wait behind a catch-up's answers on a thin one.
func TestKnownIssueALateBoxServesTwoHundredChangedNamesAtOnceOverAFullLink(t *testing.T) {
	var symptom error
	playScene(t, func(s *scene) {
		var probes []probe
		s.fallBehind(func() {
			for _, path := range s.publishTiles(200) {
				probes = append(probes, probe{method: "GET", host: address, path: path})
			}
		})
		s.world.SetRTT(func(a, b roster.Site) time.Duration {
			if a != b && (a == s.late.Site || b == s.late.Site) {
				return time.Second
			}
			return 10 * time.Millisecond
		})
		time.Sleep(3 * version.VisibleIn)
		statuses := map[int]int{}
		for _, got := range s.late.askAll(probes) {
			statuses[got.status]++
		}
		served := statuses[http.StatusOK]
		refused := statuses[http.StatusServiceUnavailable]
		if served == 0 || served+refused < len(probes) {
			s.Errorf("the statuses were %v", statuses)
		}
		if refused > 0 {
			symptom = fmt.Errorf("%d of %d reads got 503", refused, len(probes))
		}
	})
	knownbug.Expect(t, "late-box-refuses-half-of-200-changed-names", symptom)
}
