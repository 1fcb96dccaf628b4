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
	isKept := func(v object.Version) bool {
		return entry.Oldest != 0 && entry.Oldest <= v && v <= entry.Newest.Version
	}
	rec, found := c.excerpt.At(name, v)
	if !found && isKept(v) {
		return c.own.At(name, v)
	}
	// The box has no record of the versions in between, so its own newest stands in. A client that
	// has seen beyond the box's position may have seen one of them.
	position := c.own.Position()
	own, _ := c.own.Newest(name)
	if found && isKept(own.Version) && own.Version < rec.Previous {
		rec.Stub = &object.Stub{Previous: own.Version, ReplacedAt: position + 1}
	}
	return rec, found
}
