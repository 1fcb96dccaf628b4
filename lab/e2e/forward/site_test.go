package forward

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/examples/greeter"
)

var siteKeys = []string{"index.html", "404.html", "shell.html", "page.html", "page/index.html", "a/x.txt", "a/y.txt", "b/x.txt", "b/y.txt"}

// A site is a bucket that is deployed, rolled back, published to and deleted from.
type site struct {
	publisher
	// states has the empty site, and then one for each step.
	states   []*state
	releases []release
}

// A state is a layout, and the write that led to it.
type state struct {
	layout
	write               string
	began, acknowledged time.Time
	// version is at or above the write's, and below that of any later one.
	version uint64
}

// A release has other bytes than any other in each of its files.
type release struct {
	folder map[string][]byte
	says   map[string]string
	rules  []rule
}

func newSite(p publisher) *site {
	return &site{publisher: p, states: []*state{{layout: layout{files: map[string]file{}}}}}
}

func (s *site) targets() []target {
	all := []target{
		{method: http.MethodPost, host: s.host(), path: "/a/x.txt"},
		{method: http.MethodGet, path: "/" + s.bucket + "/a/x.txt"},
	}
	for _, path := range []string{"/", "/page", "/page/", "/a/x.txt", "/b/x.txt", "/nowhere"} {
		all = append(all, target{method: http.MethodGet, host: s.host(), path: path, wantsPage: true})
	}
	for _, path := range []string{"/page", "/a/y.txt", "/b/y.txt"} {
		all = append(all, target{method: http.MethodGet, host: s.host(), path: path})
	}
	return all
}

func (s *site) step(random *rand.Rand) (changed []target, err error) {
	last := s.states[len(s.states)-1]
	next := &state{layout: last.layout, began: time.Now(), version: math.MaxUint64}
	next.files = maps.Clone(last.files)
	s.states = append(s.states, next)
	version, err := s.write(random, next, len(s.states)-1)
	if err != nil {
		return nil, err
	}
	next.version = version
	next.acknowledged = time.Now()
	return slices.DeleteFunc(s.targets(), func(at target) bool { return last.lead(at).key == next.lead(at).key }), nil
}

func (s *site) write(random *rand.Rand, next *state, step int) (version uint64, err error) {
	key := pick(random, siteKeys...)
	kind := random.IntN(12)
	switch {
	case step == 1 || kind < 2:
		r := s.drawRelease(random, next.rules, step)
		s.enter(r, next, step, "deploy")
		return s.deploy(r.folder)
	case kind == 2 && len(s.releases) > 1:
		s.enter(s.releases[len(s.releases)-2], next, step, "roll back to")
		return s.rollBack(fmt.Sprint("step-", step))
	case kind == 3:
		next.fallback = pick(random, "", "index.html", "shell.html")
		next.write = "set the fallback to " + next.fallback
		err = s.set("--fallback", next.fallback)
		if err != nil {
			return 0, err
		}
		return s.put("mark", "") // a setting's own number is not told
	case kind < 9 && next.files[key].says != "":
		next.write = "delete " + key
		next.files[key] = file{step: step}
		return s.delete(key)
	}
	next.write = "put " + key
	next.files[key] = file{says: fmt.Sprint(key, " of step ", step), step: step}
	return s.put(key, next.files[key].says)
}

func (s *site) enter(r release, next *state, step int, verb string) {
	s.releases = append(s.releases, r)
	next.write = fmt.Sprintf("%s %v with %q", verb, slices.Sorted(maps.Keys(r.folder)), r.rules)
	next.release = step
	next.rules = r.rules
	for key, says := range r.says {
		next.files[key] = file{says: says, step: step, isReleased: true}
	}
}

func (s *site) drawRelease(random *rand.Rand, rules []rule, step int) release {
	if step == 1 || random.IntN(4) > 0 {
		rules = s.drawRules(random, step)
	}
	r := release{folder: map[string][]byte{}, says: map[string]string{}, rules: rules}
	for _, key := range siteKeys {
		if random.IntN(3) == 0 && !isWithheld(key, rules) {
			r.says[key] = fmt.Sprint(key, " of step ", step)
			r.folder[key] = []byte(r.says[key])
		}
	}
	for _, name := range []string{"one", "two"} {
		greeting := fmt.Sprintf("%s%3d ", name, step) // as long as the one that it replaces
		r.says[name+".wasm"] = greeting + "rider\n"
		r.folder[name+".wasm"] = []byte(strings.Replace(greeter.Module, "Hello, ", greeting, 1))
	}
	for _, line := range rules {
		r.folder["_redirects"] = fmt.Appendln(r.folder["_redirects"], line)
	}
	if random.IntN(3) == 0 {
		r.folder["_headers"] = fmt.Appendln(nil, "/*\n  X-Step:", step)
	}
	return r
}

// isWithheld reports whether a forced error hides a key, which a release may then not have.
func isWithheld(key string, rules []rule) bool {
	return slices.ContainsFunc(rules, func(r rule) bool {
		return r.isForced && r.status >= http.StatusBadRequest && strings.HasPrefix("/"+key, strings.TrimSuffix(r.from, "*"))
	})
}

func (s *site) drawRules(random *rand.Rand, step int) []rule {
	rules := []rule{s.drawRule(random, "/a/*", ":splat", step)}
	if random.IntN(2) == 0 {
		rules = append(rules, s.drawRule(random, "/page", "x.txt", step))
	}
	if random.IntN(3) == 0 {
		rules = append(rules, rule{from: "/*", to: "/shell.html", status: pick(random, http.StatusOK, http.StatusNotFound)})
	}
	return rules
}

func (s *site) drawRule(random *rand.Rand, from, rest string, step int) rule {
	r := rule{from: from, to: "/b/" + rest, status: http.StatusOK, isForced: random.IntN(2) == 0}
	switch random.IntN(7) {
	case 0:
		r.to += fmt.Sprint("?step=", step)
		r.status = pick(random, 301, 302, 303, 307, 308)
		r.isForced = false
	case 1:
		r.to = "/shell.html"
	case 2:
		r.to = "/404.html"
		r.status = pick(random, 403, 404, 410, 451)
	case 3, 4:
		r.to = pick(random, "/one.wasm/", "/-/run/"+s.bucket+"/two.wasm/") + rest
	}
	return r
}

func (s *site) history() string {
	text := s.bucket
	for i, st := range s.states[1:] {
		text += fmt.Sprintf("\nstep %d, %s to %s, version %d: %s", i+1, clock(st.began), clock(st.acknowledged), st.version, st.write)
	}
	return text
}
