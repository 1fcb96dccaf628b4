package forward

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var mirrorKeys = []string{"times", "fares"}

// A mirror is a bucket with an origin, whose every answer changes with each step. It has no rules, so at each URL the versions are in order.
type mirror struct {
	publisher
	origin string
	log    []string
	// firstWrite is when a publisher's first write of a key was acknowledged.
	firstWrite map[string]time.Time
	// firstLoss is when there first was a reason for a key to be missing.
	firstLoss    map[string]time.Time
	isDetached   bool
	ignoresQuery bool

	mu          sync.Mutex
	edition     int
	isWithdrawn map[string]bool
}

func newMirror(p publisher) *mirror {
	m := &mirror{publisher: p, firstWrite: map[string]time.Time{}, firstLoss: map[string]time.Time{}, isWithdrawn: map[string]bool{}}
	server := httptest.NewServer(m)
	p.t.Cleanup(server.Close)
	m.origin = server.URL
	harness.Must(p.t, m.set("--origin", m.origin))
	return m
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w.Header().Set("Cache-Control", "max-age=1")
	key := r.URL.Path[1:]
	if m.isWithdrawn[key] || !slices.Contains(mirrorKeys, key) {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	fmt.Fprint(w, r.RequestURI[1:], " in edition ", m.edition)
}

func (m *mirror) targets() (all []target) {
	for _, key := range mirrorKeys {
		for _, query := range []string{"", "?stop=1", "?stop=2"} {
			all = append(all, target{method: http.MethodGet, host: m.host(), path: "/" + key + query})
		}
		all = append(all, target{method: http.MethodGet, path: "/" + m.bucket + "/" + key + "?stop=1"})
	}
	return all
}

func keyOf(at target) string {
	key, _, _ := strings.Cut(path.Base(at.path), "?")
	return key
}

func (m *mirror) step(random *rand.Rand) ([]target, error) {
	m.mu.Lock()
	m.edition++
	m.mu.Unlock()
	key := pick(random, mirrorKeys...)
	began := time.Now()
	what, err := m.write(random, key)
	m.log = append(m.log, fmt.Sprintf("step %d, %s to %s: %s", len(m.log)+1, clock(began), clock(time.Now()), what))
	return slices.DeleteFunc(m.targets(), func(at target) bool { return keyOf(at) != key }), err
}

func (m *mirror) write(random *rand.Rand, key string) (what string, err error) {
	kind := random.IntN(12)
	switch {
	case m.isDetached && kind < 6:
		m.isDetached = false
		return "give the origin back", m.set("--origin", m.origin)
	case kind < 3:
		_, err = m.command("purge", m.bucket+"/"+key)
		return "purge " + key, err
	case kind < 5:
		m.ignoresQuery = !m.ignoresQuery
		flag := fmt.Sprint("--ignore-query=", m.ignoresQuery)
		return flag, m.set(flag)
	case kind < 6:
		m.isDetached = true
		noteFirst(m.firstLoss, mirrorKeys...)
		return "take the origin away", m.set("--origin", "")
	case kind < 8:
		noteFirst(m.firstLoss, key)
		version, err := m.delete(key)
		return fmt.Sprint("delete ", key, " at version ", version), err
	case kind < 9:
		version, err := m.put(key, fmt.Sprint(key, " of step ", len(m.log)+1))
		noteFirst(m.firstWrite, key)
		return fmt.Sprint("put ", key, " at version ", version), err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isWithdrawn[key] = kind == 9
	if m.isWithdrawn[key] {
		noteFirst(m.firstLoss, key)
		return "the origin lacks " + key, nil
	}
	return "the origin has " + key, nil
}

func noteFirst(times map[string]time.Time, keys ...string) {
	for _, key := range keys {
		if times[key].IsZero() {
			times[key] = time.Now()
		}
	}
}

func isBefore(event, limit time.Time) bool { return !event.IsZero() && event.Before(limit) }

func (m *mirror) judge(c *client) error {
	for i, answer := range c.seen {
		err := m.judgeAlone(answer)
		if err != nil {
			return err
		}
		for _, earlier := range c.seen[:i] {
			if earlier.target == answer.target && answer.follows(earlier) && !isAtLeast(answer, earlier) {
				return fmt.Errorf("it went back: %v%v", earlier, answer)
			}
		}
	}
	return nil
}

func (m *mirror) judgeAlone(answer *sighting) error {
	key := keyOf(answer.target)
	if answer.Status == http.StatusNotFound {
		if !isBefore(m.firstLoss[key], answer.came) || answer.Version() == 0 && isBefore(m.firstWrite[key], answer.sent) {
			return fmt.Errorf("a name that exists is denied by %v", answer)
		}
		return nil
	}
	subject, _, _ := strings.Cut(string(answer.Body), " ")
	if answer.Status != http.StatusOK || subject != key && subject != path.Base(answer.path) {
		return fmt.Errorf("no step explains %v", answer)
	}
	return nil
}

func isAtLeast(answer, earlier *sighting) bool {
	if answer.Version() != earlier.Version() {
		return answer.Version() > earlier.Version()
	}
	return answer.Status == earlier.Status && (answer.isDenial() || string(answer.Body) == string(earlier.Body))
}

func (m *mirror) history() string { return m.bucket + "\n" + strings.Join(m.log, "\n") }
