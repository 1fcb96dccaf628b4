package client

import (
	"net/http"
	"regexp"
	"strconv"
)

// A sighting is what a name led to. At a site it may stand for several objects in turn, whose versions are in no order.
type sighting struct {
	version uint64
	// rank orders those. It is the version or, if that is later, the position from which the name has led there.
	rank uint64
	// tag is the ETag, if the sighting came with one.
	tag string
	// isCurrent is set if the box that gave it was in touch. sentTag is the one that it was told of.
	isCurrent bool
	sentTag   string
}

// tagParts finds in an ETag its number, what stands for the file's bytes, and its site's number, if it has that.
var tagParts = regexp.MustCompile(`"([0-9]+)-([0-9a-f]{16})\b(?:.*-r([0-9]+))?`)

func sightingOf(resp *http.Response) sighting {
	s := sighting{version: versionOf(resp), isCurrent: !isStale(resp)}
	if resp.Request != nil { // a caller's own transport may leave it out
		s.sentTag = resp.Request.Header.Get(headerSeen)
	}
	rerouted, _ := strconv.ParseUint(resp.Header.Get(headerRerouted), 10, 64) // for an answer with no tag of ours, as a service's
	s.rank = max(s.version, rerouted)
	if parts := tagParts.FindStringSubmatch(resp.Header.Get("Etag")); parts != nil {
		number, _ := strconv.ParseUint(parts[1], 10, 64)
		site, _ := strconv.ParseUint(parts[3], 10, 64) // zero if the tag doesn't say
		s.rank = max(s.version, number, site)
		s.tag = resp.Header.Get("Etag")
	}
	return s
}

// fileOf is the part of a tag that stands for its bytes. All the files of a release have one version.
func fileOf(tag string) string {
	if parts := tagParts.FindStringSubmatch(tag); parts != nil {
		return parts[2]
	}
	return tag
}

// follows reports whether s is no step back from an earlier sighting. A lower version must be another object's,
// and not an old one in a cut: so the box must have been in touch, or have known what was seen.
func (s sighting) follows(earlier sighting) bool {
	wasTold := s.sentTag != "" && s.sentTag == earlier.tag
	return s.rank >= earlier.rank && (s.version >= earlier.version || s.isCurrent || wasTold)
}

// note remembers a sighting, and reports whether it is the latest of its name.
func (c *Client) note(name string, s sighting) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.noteLocked(name, s)
}

// deliver hands over what a read has got, unless a concurrent one has seen something newer. None can between the two.
func (c *Client) deliver(name string, s sighting, handOver func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.noteLocked(name, s) {
		return errOvertaken
	}
	return handOver()
}

func (c *Client) noteLocked(name string, s sighting) bool {
	earlier := c.seen[name]
	if !s.follows(earlier) {
		// Boxes may differ on since when a name has led to the same file.
		return s.version == earlier.version && fileOf(s.tag) == fileOf(earlier.tag)
	}
	if s.rank != 0 {
		c.seen[name] = sighting{version: s.version, rank: s.rank, tag: s.tag}
		c.highest = max(c.highest, s.version)
	}
	return true
}

// Seen is the latest version or deletion of a name that the Client has seen, or zero.
// It falls only if a site has come to lead the name to an older object.
func (c *Client) Seen(name string) uint64 { return c.latest(name).version }

func (c *Client) latest(name string) sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen[name]
}

// Remember tells the Client of a version seen elsewhere, as by an earlier run of the
// program. It reports whether that is the newest that the Client has now seen.
func (c *Client) Remember(name string, version uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier := c.seen[name]; version > earlier.version {
		c.seen[name] = sighting{version: version, rank: max(version, earlier.rank)}
		c.highest = max(c.highest, version)
	}
	return version == c.seen[name].version
}

// seenBeyond gives the names of which the Client has seen a version above a position.
func (c *Client) seenBeyond(position uint64) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.highest <= position {
		return nil
	}
	for name, s := range c.seen {
		if s.version > position {
			names = append(names, name)
		}
	}
	return names
}

// requireSeen has a request ask for nothing older than what has been seen of a name, unless it names its version.
// The tag says where the name led, and takes the number's place at a box that understands it.
func (c *Client) requireSeen(req *http.Request, name string) {
	req.Header.Del(headerMinVersion)
	req.Header.Del(headerSeen)
	if req.URL.Query().Has("version") {
		return
	}
	seen := c.latest(name)
	if seen.version != 0 {
		req.Header.Set(headerMinVersion, strconv.FormatUint(seen.version, 10))
	}
	if seen.tag != "" {
		req.Header.Set(headerSeen, seen.tag)
	}
}
