package session

import (
	"crypto/rand"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A proxy may spread a burst over any number of connections, and mix it with others' whose cookies are the same. So a browser is
// given a random name for its visit, by which a box merges what it has given that browser, however it came. The name lasts until the
// browser is closed, and is in no log. A box that doesn't know it, or has forgotten it, goes by the connection.

const (
	// visitSuffix ends that cookie's name. It is no part's, so older boxes leave it alone.
	visitSuffix = ".visit"
	// visitLetters have 65 random bits.
	visitLetters = 13
	// maxVisits are remembered, in 2 KB each at most. It is more browsers than have news from one box in a round trip.
	maxVisits = 2048
	// overtakenParts is how many answers one may overtake, since a browser has six connections. A part that came after its ending would stay.
	overtakenParts = 6
)

// Visits is one box's memory of the parts that it has lately given to each browser.
type Visits struct{ byName *lru.Cache[string, *visit] }

type visit struct {
	mu sync.Mutex
	earned
}

// NewVisits makes an empty memory.
func NewVisits() *Visits {
	byName, _ := lru.New[string, *visit](maxVisits) // which fails only for a size of zero
	return &Visits{byName: byName}
}

// knownVisit is nil the first time, so that a box with more browsers than it can remember still has their connections.
func (j *Jar) knownVisit() *visit {
	visits := j.network.Visits
	if visits == nil || j.visit == "" {
		return nil
	}
	known, ok := visits.byName.Get(j.visit)
	if !ok {
		visits.byName.ContainsOrAdd(strings.Clone(j.visit), new(visit)) // or it would keep the request's headers
	}
	return known
}

// nameVisit adds that cookie to the headers that set parts, for a browser that lacks it. One that has no part, and is given none, needs none.
func (j *Jar) nameVisit(headers []string) []string {
	isWanted := j.network.Visits != nil && j.visit == "" && j.isBrowser && !j.keepsEnded && !j.isCurl()
	if !isWanted || len(headers)+len(j.parts) == 0 {
		return headers
	}
	return append(headers, j.name(visitSuffix)+"="+rand.Text()[:visitLetters]+"; Path=/; HttpOnly"+j.secure())
}
