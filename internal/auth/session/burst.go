package session

import (
	"slices"
	"sync"
	"time"
)

// A browser gives a request its cookies before it queues it, so hundreds may come with much the same, and none shows the parts that the
// others have earned. It keeps only some 150. But those requests share a few connections, so each connection merges the parts that
// it has carried. As always, an answer ends parts only as it sets their union, so it doesn't matter which answers arrive, or in what order.
// Where it can, a box does the same for all of a browser's connections together: see visit.go.

// browserAgent begins the User-Agent of every browser.
const browserAgent = "Mozilla/"

// comparedParts, the newest of a request, tell one client from another. It bounds the work and the memory.
const comparedParts = 2 * groupParts

// keptClients is how many a connection remembers, for a proxy that mixes their requests. Each takes up to 2 KB.
const keptClients = 4

// A Burst is the parts that one connection has lately been given. The zero value has had none.
// Clients that share a connection through a proxy, and look alike, may be given each other's. That can only raise a position.
type Burst struct {
	mu sync.Mutex
	// clients ends with the one that was last heard from.
	clients []*earned
}

// earned is the parts that were given for what looks like one client.
type earned struct {
	// sent has hashes of the names of the last request's parts, oldest first.
	sent  []uint32
	names []string
	// covers is the union of those parts, with its marks.
	covers Versions
	// isContinued is set once a connection has carried a second request of that client.
	isContinued bool
}

// A Connection is whatever a request was answered through, if it remembers the earlier ones.
type Connection interface{ Burst() *Burst }

// CameBy takes the request's http.ResponseWriter. What is shown may then reach another client's cookies, so it must not be private.
func (j *Jar) CameBy(w any) {
	if connection, ok := w.(Connection); ok {
		j.burst = connection.Burst()
	}
}

// setNews gives the header that sets a part for some news, and the names of any parts that it replaces.
func (j *Jar) setNews(news Versions) (header string, ends []string) {
	marked := news.withMarks(j.marksFor(news.Highest()))
	name, value := j.smallPart(marked)
	// Only a browser drops cookies, and one that has sent no part may keep none.
	if j.burst != nil && j.isBrowser && len(j.parts) > 0 && !j.isCurl() {
		if covers, names := j.addToBurst(part{name: name, value: marked}); names != nil {
			return j.set(j.nameOf(covers), covers), names
		}
	}
	return j.set(name, value) + expendable, nil
}

// addToBurst notes a part. If that completes a group, it gives the union that is to be set in its place, and the names to end.
func (j *Jar) addToBurst(p part) (covers Versions, ends []string) {
	v := j.knownVisit()
	if v != nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		if j.visit != "" {
			return j.addTo(&v.earned, p, overtakenParts)
		}
		j.isAmidBurst = v.isAmidBurst(p, time.Now())
	}
	j.burst.mu.Lock()
	defer j.burst.mu.Unlock()
	carried := j.burst.follow(j.parts)
	// A likeness may be many browsers', of which only one is sent each union. So it serves only where the connection is new to this one.
	if v != nil && !carried.isContinued {
		return j.addTo(&v.earned, p, overtakenParts)
	}
	return j.addTo(carried, p, 0)
}

// addTo is addToBurst for one memory. So many of the latest parts are spared until the next group.
func (j *Jar) addTo(e *earned, p part, spared int) (covers Versions, ends []string) {
	isLatest := func(sent part) bool { return sent.name == e.names[len(e.names)-1] }
	isKeepingUp := len(e.names) == 0 || slices.ContainsFunc(j.parts, isLatest)
	if isKeepingUp || j.hasLostAnyOf(e.covers) {
		e.names = append(e.names[:0], p.name)
		e.covers = p.value
		return "", nil
	}
	e.covers = union(e.covers, p.value).withMarks(j.marksFor(0, e.covers, p.value))
	if len(e.names) < groupParts+spared {
		if !slices.Contains(e.names, p.name) {
			e.names = append(e.names, p.name)
		}
		return "", nil
	}
	name := j.nameOf(e.covers)
	ends = slices.DeleteFunc(slices.Clone(e.names[:groupParts]), func(other string) bool { return other == name })
	e.names = append(slices.Delete(e.names, 0, groupParts), name)
	return e.covers, ends
}

// follow notes a request's parts, and gives what its client has earned. A new client takes the place of the one that has been quiet longest.
func (b *Burst) follow(parts []part) *earned {
	parts = parts[max(0, len(parts)-comparedParts):]
	sent := make([]uint32, len(parts))
	for i, p := range parts {
		sent[i] = uint32(fnv(p.name))
	}
	found := b.take(sent)
	found.sent = sent
	b.clients = append(b.clients, found)
	return found
}

// take removes and gives the latest client that a request continues, or makes room for a new one.
func (b *Burst) take(sent []uint32) *earned {
	for i, e := range slices.Backward(b.clients) {
		if e.isContinuedBy(sent) {
			b.clients = slices.Delete(b.clients, i, i+1)
			e.isContinued = true
			return e
		}
	}
	if len(b.clients) == keptClients {
		b.clients = slices.Delete(b.clients, 0, 1)
	}
	return new(earned)
}

// isContinuedBy reports whether a request has the newest of the last request's parts, and most of the others.
// Clients that read one live name often have the same newest part, and no more in common.
func (e *earned) isContinuedBy(sent []uint32) bool {
	shared := 0
	for _, name := range e.sent {
		if slices.Contains(sent, name) {
			shared++
		}
	}
	return 2*shared > len(e.sent) && slices.Contains(sent, e.sent[len(e.sent)-1])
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
