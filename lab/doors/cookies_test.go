package doors

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A rider keeps cookies.
type rider struct{ *cookiejar.Jar }

func newRider() rider {
	jar, _ := cookiejar.New(nil)
	return rider{jar}
}

// read sends all its requests before it has any answer, and gives the last.
func (r rider) read(b *box, paths ...string) (last *httptest.ResponseRecorder) {
	var requests []*http.Request
	for _, path := range paths {
		request := httptest.NewRequest("GET", "http://cdn.example"+path, nil)
		for _, cookie := range r.Cookies(request.URL) {
			request.AddCookie(cookie)
		}
		requests = append(requests, request)
	}
	for _, request := range requests {
		last = httptest.NewRecorder()
		b.web.ServeHTTP(last, request)
		r.SetCookies(request.URL, last.Result().Cookies())
	}
	return last
}

// publishTiles gives the paths of some new names.
func (s *scene) publishTiles(count int) (paths []string) {
	for i := range count {
		paths = append(paths, "/"+string(s.publish(object.Name(fmt.Sprint("docs/tile", i)), false).Name))
	}
	return paths
}

// refusalInACut cuts the late box off, has a rider read elsewhere, and brings it to that box for a path that a newcomer is served.
func (s *scene) refusalInACut(path, detail string, elsewhere func(rider)) (symptom error) {
	s.expect("cdn.example", path, http.StatusOK)
	s.world.IsolateSites(s.late.Site)
	time.Sleep(version.VisibleIn)
	r := newRider()
	elsewhere(r)
	s.expect("cdn.example", path, http.StatusOK)
	got := r.read(s.late, path)
	if got.Code == http.StatusOK {
		return nil
	}
	symptom = fmt.Errorf("%s got %d: %s", path, got.Code, got.Body)
	if got.Code != http.StatusServiceUnavailable || !strings.Contains(got.Body.String(), detail) {
		s.Error(symptom)
	}
	return symptom
}

const hasReadASite = "this client has read a site at this host name"

func TestKnownIssueABurstsCookiesDoNotRefuseAReadByNumberInACut(t *testing.T) {
	var symptom error
	playScene(t, func(s *scene) {
		old := s.numbered[0]
		symptom = s.refusalInACut(fmt.Sprintf("/%s?version=%d", old.Name, old.Version), hasReadASite, func(r rider) {
			tiles := s.publishTiles(121)
			r.read(s.at, tiles[1:]...)
			r.read(s.at, tiles[0])
		})
	})
	knownbug.Expect(t, "cookies-refuse-a-read-by-number-in-a-cut", symptom)
}

func TestKnownIssueFreeingOtherHostNamesRefusesNoRiderInACut(t *testing.T) {
	const path = "/docs/help.html"
	var symptom error
	playScene(t, func(s *scene) {
		symptom = s.refusalInACut(path, hasReadASite, func(r rider) {
			for first := 0; first < 1088; first += 16 {
				var previews []string
				for i := range 16 {
					previews = append(previews, fmt.Sprintf("preview-%d.example", first+i))
				}
				s.configure("green", object.BucketChange{Hosts: &previews})
			}
			r.read(s.at, path)
		})
	})
	knownbug.Expect(t, "other-sites-host-names-lock-riders-out-of-a-cut-off-box", symptom)
}

func TestKnownIssueAFullCookieHidesNoUnchangedFileInACut(t *testing.T) {
	var symptom error
	playScene(t, func(s *scene) {
		symptom = s.refusalInACut("/docs/help.html", "this box has not yet heard of version", func(r rider) {
			for _, tile := range s.publishTiles(200) {
				r.read(s.at, tile)
			}
		})
	})
	knownbug.Expect(t, "cookie-hides-old-version", symptom)
}
