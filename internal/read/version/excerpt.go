package version

import "harborline.example/tidewater/internal/object"

// InExcerpt is a catalogue as it was at an excerpt's position, as far as its topic goes. The
// box's own supplies only the older versions that the excerpt says are still kept.
func InExcerpt(x *object.Excerpt, own Catalog) Catalog { return &inExcerpt{excerpt: x, own: own} }

type inExcerpt struct {
	excerpt *object.Excerpt
	own     Catalog
}

func (c *inExcerpt) Position() object.Version { return c.excerpt.AsOf }

// GivenUp is the box's own, since no excerpt is used across a recovery.
func (c *inExcerpt) GivenUp(v object.Version) bool { return c.own.GivenUp(v) }

func (c *inExcerpt) Forgotten(name object.Name) object.Version {
	return c.excerpt.Entry(name).Forgotten
}

func (c *inExcerpt) Newest(name object.Name) (object.Record, bool) {
	newest, _ := c.excerpt.Newest(name)
	return c.At(name, newest.Version)
}

func (c *inExcerpt) At(name object.Name, v object.Version) (object.Record, bool) {
	entry := c.excerpt.Entry(name)
	rec, found := c.excerpt.At(name, v)
	if !found && entry.Keeps(v) {
		return c.own.At(name, v)
	}
	// The box has no record of the versions in between, so the last that it had stands in. A client
	// that has seen beyond that may have seen one of them.
	position := c.own.Position()
	own, _ := c.own.Newest(name)
	var last object.Stub
	if len(entry.Earlier) < object.MaxEarlier { // or else the box may have served some that it has forgotten
		last = object.Stub{Previous: own.Version, ReplacedAt: position + 1}
	}
	for _, earlier := range entry.Earlier {
		if last.Previous < earlier.Version && earlier.Version < v {
			last = object.Stub{Previous: earlier.Version, ReplacedAt: earlier.Version + 1}
		}
	}
	if found && entry.Keeps(last.Previous) && last.Previous < rec.Previous {
		rec.Stub = &last
	}
	return rec, found
}
