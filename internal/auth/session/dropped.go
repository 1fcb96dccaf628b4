package session

import (
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A browser that has over 180 cookies for a site drops all but 150: by priority, and then the oldest first. Merging makes that rare, but
// answers that know nothing of each other can't be merged. So a box must be able to tell that parts may be gone, and how high they were.
//
// That they are gone is told by canaries, one of each priority. They are set once, so they are older than the parts, and go first.
// A client's first burst sets them with every answer. But nothing merges that, so it is told by the full jar that it leaves.
//
// How high is told by a ceiling: a cookie of high priority, named by a round position at or above an answer's news. Answers in flight
// share a few, and none can lower one. News that is above every round position has its own part at that priority.
//
// Such a jar is held to its highest position for every name, as a crowded curl's is.

const (
	// ceilingSuffix comes before the position in that cookie's name. It is no part's, so older boxes leave it alone, as they do canaries.
	ceilingSuffix = ".to"
	// ceilingStep divides ceilings. So fewer positions are above them all than the 70 cookies of high priority that Chromium spares.
	ceilingStep = 64
	// endsCeilings in one answer is more than it adds.
	endsCeilings = 2
	// fullCookies is what a browser keeps, less some for other paths and hosts, which it counts but doesn't send.
	fullCookies = 128

	// A browser drops an expendable cookie before a union or the site's own, and a lasting one after them.
	expendable = "; Priority=Low"
	lasting    = "; Priority=High"
)

type canary struct{ suffix, priority string }

var canaries = [...]canary{
	{suffix: ".l", priority: expendable},
	{suffix: ".m"},
	{suffix: ".h", priority: lasting},
}

// A dropWatch is what a jar has in case its browser drops cookies.
type dropWatch struct {
	ceilings []object.Version
	// highest is of the ceilings.
	highest  object.Version
	canaries int
	// makesGood has the headers that keep what was assumed of the parts that may be gone.
	makesGood []string
}

func isCanary(suffix string) bool {
	return slices.ContainsFunc(canaries[:], func(c canary) bool { return c.suffix == suffix })
}

func (w *dropWatch) takeCeiling(position, value string) {
	number, err := strconv.ParseUint(position, suffixBase, 64)
	if err == nil && !strings.HasPrefix(value, emptied) {
		w.ceilings = append(w.ceilings, object.Version(number))
		w.highest = max(w.highest, object.Version(number))
	}
}

// coverDropped gives the jar a part that covers any that its browser may have dropped. One with no ceiling was never given canaries.
func (j *Jar) coverDropped() {
	lacksCanary := j.watch.canaries < len(canaries)
	isFull := j.curl.cookies >= fullCookies && len(j.parts) > groupParts
	if len(j.watch.ceilings) == 0 || !lacksCanary && !isFull {
		return
	}
	position := j.watch.highest
	for _, v := range j.values() {
		position = max(position, v.Highest())
	}
	everything := j.everythingAt(position)
	name := j.nameOf(everything)
	if !slices.ContainsFunc(j.parts, func(p part) bool { return p.name == name }) {
		j.parts = append(j.parts, part{name: name, value: everything.spread()})
		j.watch.makesGood = []string{j.set(name, everything)}
	}
	if lacksCanary {
		j.watch.makesGood = append(j.watch.makesGood, j.setCanaries()...)
	}
}

func (j *Jar) needsCeiling() bool {
	return j.network.History != nil && j.isBrowser && !j.keepsEnded && !j.isCurl()
}

func (j *Jar) getsFirstCanaries(news Versions) bool {
	return news != "" && j.needsCeiling() && len(j.watch.ceilings) == 0
}

// ceilingFor is at or above those that the jar has. It is above some news too, if the ledger has reached a round position that is.
func (j *Jar) ceilingFor(news Versions) object.Version {
	history := j.network.History
	had := j.watch.highest
	if had >= news.Highest() && !history.GivenUp(had) {
		return had
	}
	return max(had, roundUp(history, max(had, news.Highest()), ceilingStep))
}

// priorityOf is that of the small part for some news.
func (j *Jar) priorityOf(news Versions) string {
	if j.needsCeiling() && news.Highest() > j.ceilingFor(news) {
		return lasting
	}
	return expendable
}

// setCeiling gives the headers that go with some news, and the names of some ceilings that are then needless.
// It sets one that the jar has too, since some browsers know no priorities, and go by age alone.
func (j *Jar) setCeiling(news Versions) (headers, ends []string) {
	needless := j.watch.ceilings
	switch {
	case j.isCurl(): // which drops nothing, but may have passed for a browser
	case news == "" || !j.needsCeiling():
		return nil, nil
	default:
		if j.getsFirstCanaries(news) {
			headers = j.setCanaries()
		}
		ceiling := j.ceilingFor(news)
		headers = append(headers, j.set(j.ceilingName(ceiling), "1")+lasting)
		needless = slices.DeleteFunc(slices.Clone(needless), func(other object.Version) bool { return other == ceiling })
	}
	for _, ceiling := range needless[:min(len(needless), endsCeilings)] {
		ends = append(ends, j.ceilingName(ceiling))
	}
	return headers, ends
}

func (j *Jar) setCanaries() (headers []string) {
	for _, c := range canaries {
		headers = append(headers, j.set(j.name(c.suffix), "1")+c.priority)
	}
	return headers
}

func (j *Jar) ceilingName(ceiling object.Version) string {
	return j.name(ceilingSuffix + strconv.FormatUint(uint64(ceiling), suffixBase))
}
