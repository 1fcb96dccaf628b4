package session

import (
	"slices"
	"sync"
)

// A browser gives a request its cookies before it queues it, so hundreds may come with much the same, and none shows the parts that the
// others have earned. It keeps only some 150. But those requests share a few connections, so each connection merges the parts that
// it has carried. As always, an answer ends parts only as it sets their union, so it doesn't matter which answers arrive, or in what order.

// browserAgent begins the User-Agent of every browser.
const browserAgent = "Mozilla/"

// comparedParts, the newest of a request, tell one client from another. It bounds the work and the memory.
const comparedParts = 2 * groupParts

// A Burst is the parts that one connection has been given for what looks like one client.
// The zero value has had none. Clients that share a connection through a proxy, and look alike, may be given each other's. That can only raise a position.
type Burst struct {
	mu sync.Mutex
	// sent has hashes of the names of the last request's parts, oldest first.
	sent  []uint32
	names []string
	// covers is the union of those parts, with its marks.
	covers Versions
}

// A Connection is whatever a request was answered through, if it remembers the earlier ones.
type Connection interface{ Burst() *Burst }

// CameBy takes the request's http.ResponseWriter.
func (j *Jar) CameBy(w any) {
	if connection, ok := w.(Connection); ok {
		j.burst = connection.Burst()
	}
}

// setNews gives the header that sets a part for some news, and the names of any parts that it replaces.
func (j *Jar) setNews(news Versions) (header string, ends []string) {
	marked := news.withMarks(j.marksFor(news.Highest()))
	name := j.nameOf(marked)
	// Only a browser drops cookies, and one that has sent no part may keep none.
	if j.burst != nil && j.isBrowser && len(j.parts) > 0 && !j.isCurl() {
		if covers, names := j.addToBurst(part{name: name, value: marked}); names != nil {
			return j.set(j.nameOf(covers), covers), names
		}
	}
	return j.set(name, marked) + expendable, nil
}

// addToBurst notes a part. If that completes a group, it gives the union that is to be set in its place, and the names to end.
func (j *Jar) addToBurst(p part) (covers Versions, ends []string) {
	b := j.burst
	b.mu.Lock()
	defer b.mu.Unlock()
	isSameClient := b.follow(j.parts)
	isKeepingUp := len(b.names) == 1 && slices.ContainsFunc(j.parts, func(sent part) bool { return sent.name == b.names[0] })
	if !isSameClient || isKeepingUp || j.hasLostAnyOf(b.covers) {
		b.names = append(b.names[:0], p.name)
		b.covers = p.value
		return "", nil
	}
	b.covers = union(b.covers, p.value).withMarks(j.marksFor(0, b.covers, p.value))
	if len(b.names) < groupParts {
		if !slices.Contains(b.names, p.name) {
			b.names = append(b.names, p.name)
		}
		return "", nil
	}
	name := j.nameOf(b.covers)
	ends = slices.DeleteFunc(b.names, func(other string) bool { return other == name })
	b.names = []string{name}
	return b.covers, ends
}

// follow notes a request's parts, and reports whether it has the newest of the last request's, and most of the others.
// Clients that read one live name often have the same newest part, and no more in common.
func (b *Burst) follow(parts []part) (isSameClient bool) {
	before := b.sent
	b.sent = make([]uint32, 0, min(len(parts), comparedParts))
	for _, p := range parts[len(parts)-cap(b.sent):] {
		b.sent = append(b.sent, uint32(fnv(p.name)))
	}
	shared := 0
	for _, name := range before {
		if slices.Contains(b.sent, name) {
			shared++
		}
	}
	return 2*shared > len(before) && slices.Contains(b.sent, before[len(before)-1])
}

// hasLostAnyOf reports whether the box's ledger has become another since it made a value, so that no later position may cover that.
func (j *Jar) hasLostAnyOf(v Versions) bool {
	history := j.network.History
	if history == nil {
		return false
	}
	_, hasRivals := j.rivalsSince(v)
	return hasRivals || history.Recovered() && v.only(history.GivenUp, "") != ""
}
