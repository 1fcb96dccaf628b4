package session

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A proxy may spread a burst over any number of connections, and mix it with others' whose cookies are the same. So a browser is
// given a random name for its visit, by which a box merges what it has given that browser, however it came. The name lasts until the
// browser is closed, and is in no log. A box that doesn't know it, or has forgotten it, goes by the connection.
//
// A browser that has been opened again has its parts, but no name until an answer comes. So the requests that it makes
// before then go by their connection or, if that is new, by their parts and their User-Agent, which another browser may have too.

const (
	// visitSuffix ends that cookie's name. It is no part's, so older boxes leave it alone.
	visitSuffix = ".visit"
	// visitLetters have 65 random bits.
	visitLetters = 13
	// maxVisits are remembered, in 2 KB each at most. It is more browsers than have news from one box in a round trip.
	maxVisits = 2048
	// overtakenParts is how many answers one may overtake, since a browser has six connections. A part that came after its ending would stay.
	overtakenParts = 6
	// burstPause is longer than a browser waits between the requests that it has queued.
	burstPause = 10 * time.Second
)

// Visits is one box's memory of the parts that it has lately given to each browser.
type Visits struct{ byName *lru.Cache[string, *visit] }

type visit struct {
	mu sync.Mutex
	earned
	// heard is kept only for a browser that has no name.
	heard time.Time
}

// NewVisits makes an empty memory.
func NewVisits() *Visits {
	byName, _ := lru.New[string, *visit](maxVisits) // which fails only for a size of zero
	return &Visits{byName: byName}
}

// knownVisit is nil the first time, so that a box with more browsers than it can remember still has their connections.
func (j *Jar) knownVisit() *visit {
	visits := j.network.Visits
	if visits == nil {
		return nil
	}
	name := j.visit
	if name == "" {
		name = j.likeness()
	}
	known, ok := visits.byName.Get(name)
	if !ok {
		visits.byName.ContainsOrAdd(strings.Clone(name), new(visit)) // or it would keep the request's headers
	}
	return known
}

// likeness stands in for a visit's name. It has a semicolon, so no cookie can claim it.
func (j *Jar) likeness() string {
	sum := fnv(j.agent)
	for _, p := range j.parts {
		sum += hash(p.name)
	}
	return ";" + strconv.FormatUint(sum, suffixBase)
}

// isAmidBurst notes a request that has no name, and reports whether it follows a like one that had other news.
// Were each of those given a name, the browser's next requests would have many, and little would be merged under any.
func (v *visit) isAmidBurst(news part, now time.Time) bool {
	if now.Sub(v.heard) > burstPause {
		v.earned = earned{} // it may have been another browser's
	}
	v.heard = now
	return len(v.names) > 0 && !slices.Contains(v.names, news.name)
}

// nameVisit adds that cookie to the headers that set parts, for a browser that lacks it. One that has no part, and is given none, needs none.
func (j *Jar) nameVisit(headers []string) []string {
	isWanted := j.network.Visits != nil && j.visit == "" && !j.isAmidBurst && j.isBrowser && !j.keepsEnded && !j.isCurl()
	if !isWanted || len(headers)+len(j.parts) == 0 {
		return headers
	}
	return append(headers, j.name(visitSuffix)+"="+rand.Text()[:visitLetters]+"; Path=/; HttpOnly"+j.secure())
}
