package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/object"
)

// In S3, deleting a key's newest version uncovers the one before. Version numbers never go back,
// so this port publishes that one again, and treats the repeat and its original as one version.

const (
	// maxUndoRounds is how often a deletion looks again at a name that others keep changing.
	maxUndoRounds = 16
	// maxRepeating is how many versions a box copies at once for deletions, which are admitted
	// as requests that move no bytes.
	maxRepeating = 8
)

// originalOf gives the version that a record repeats, or else the record's own. A marker has its
// RepeatMark as its tags, which no client can set.
func (c *call) originalOf(rec *object.Record) object.Version {
	if rec.Deleted {
		return cmp.Or(object.ParseRepeatMark(c.tagsOf(rec)), rec.Version)
	}
	return rec.Original()
}

// eraseVersion erases a version with its original and its repeats. If the name's newest is among
// them, it first publishes what that covers, so that no reader sees a gap.
func (c *call) eraseVersion(turn *writes.Turn, name object.Name, version object.Version) error {
	if _, err := api.Confirm(c.ctx, c.Catalog); err != nil {
		return err
	}
	original := version
	if rec, isKept := c.Catalog.At(name, version); isKept {
		original = c.originalOf(&rec)
	}
	for range maxUndoRounds {
		newest, _ := c.Catalog.Newest(name)
		covered, err := c.coveredBy(&newest, original)
		isOrigins := c.originalOf(&newest) == original && c.leavesNameToOrigin(&newest, &covered)
		if c.isRepeatable(&covered) {
			err = c.repeat(turn, &covered, newest.Version)
		}
		if reason := reasonOf(err); reason == object.ConditionFailed || reason == object.NotFound {
			continue
		}
		if err != nil {
			return err
		}
		uncovered := c.originalOf(&covered)
		marker, err := c.eraseEach(name, c.withRepeats(&newest, name, original, version), isOrigins)
		if now, _ := c.Catalog.Newest(name); reasonOf(err) == object.Conflict && now.Version > newest.Version && c.originalOf(&now) == original {
			continue // another undo has repeated it meanwhile
		}
		if err == nil && marker.Version != 0 && covered.Deleted && !isOrigins {
			err = c.markAsRepeat(&marker, uncovered)
		}
		if err != nil {
			return err
		}
		// Another request may have erased a version while it was being repeated. Each looks again
		// after its own commit, so one of the two sees both.
		if _, isKept := c.Catalog.At(name, covered.Version); covered.Version != 0 && !isKept && !isOrigins {
			original = uncovered
		}
		if now, isKnown := c.Catalog.Newest(name); !isKnown || c.originalOf(&now) != original {
			return nil
		}
	}
	return object.Refuse(object.NotNow, "the versions of %s keep changing, or the one before "+
		"%d can't be read; try again, or delete the older ones first", name, version)
}

func reasonOf(err error) object.Reason {
	if err == nil {
		return 0
	}
	return object.AsRefusal(err).Reason
}

// isRepeatable reports whether a record that an erasure uncovers is published again. What the bucket's
// origin gave is not, or it would outlast the origin's changes and withdrawals.
func (c *call) isRepeatable(covered *object.Record) bool {
	isOrigins := covered.Origin != nil && c.Catalog.Bucket(covered.Name.Bucket()).Origin != ""
	return covered.Version != 0 && !covered.Deleted && !isOrigins
}

// leavesNameToOrigin reports whether erasing a name's newest record has the name fetched again. A
// publisher's marker stays a takedown, and erasing a fetched file begins one, or a tool that
// empties a bucket would undo them.
func (c *call) leavesNameToOrigin(newest, covered *object.Record) bool {
	switch {
	case c.Catalog.Bucket(newest.Name.Bucket()).Origin == "":
		return false
	case newest.Deleted:
		return newest.Origin != nil
	case newest.Origin != nil:
		return false
	}
	return covered.Version == 0 || covered.Origin != nil
}

// coveredBy gives the version or marker that erasing an original and its repeats uncovers. That
// is zero if the name's newest is not among them, or nothing else is left. It is zero behind an
// origin's own record too, since that superseded whatever came before it.
func (c *call) coveredBy(newest *object.Record, original object.Version) (object.Record, error) {
	rec := *newest
	if c.originalOf(&rec) != original || rec.Origin != nil {
		return object.Record{}, nil
	}
	for range maxVersionsSearched {
		rec, _ = c.Catalog.Before(rec.Name, rec.Version)
		if c.originalOf(&rec) != original {
			return rec, nil
		}
	}
	return object.Record{}, fault.New(http.StatusConflict, "OperationAborted",
		"%s has been undone too often; delete its older versions first", newest.Name)
}

// repeat publishes a version again, with its headers, tags and ETag, in the place of the newest.
func (c *call) repeat(turn *writes.Turn, rec *object.Record, newest object.Version) error {
	select {
	case c.repeating <- struct{}{}:
		defer func() { <-c.repeating }()
	case <-c.r.Context().Done():
		return caller.ErrLeft
	}
	whole := func(rec object.Record) object.Span { return object.Span{Length: rec.Size} }
	q := api.Query{Name: rec.Name, Version: rec.Version, Span: whole, Proof: api.Proof{Grant: &c.grant}}
	answer, err := c.Reader.Open(c.ctx, q)
	if err != nil {
		return fmt.Errorf("read version %d of %s, to serve it again: %w", rec.Version, rec.Name, err)
	}
	body := &api.Stream{Answer: answer}
	defer body.Close()
	upload := api.CopyOf(rec, body)
	upload.Condition = object.Condition{Below: newest + 1, Sender: turn}
	upload.Parts = rec.Parts
	upload.PartsMD5 = rec.MD5
	upload.Tags = c.tagsOf(rec)
	upload.Multipart = object.RepeatMark(rec.Original())
	upload.Copied = &object.Source{}
	upload.Permit = func() error { return c.permitIn(turn) }
	upload.Patience = turn.Patience()
	ctx := caller.BasedOn(c.ctx, object.Basis{Setting: rec.TagsKey()}, func() error {
		if _, isKept := c.Catalog.At(rec.Name, rec.Version); !isKept || c.tagsOf(rec) != upload.Tags {
			return object.Refuse(object.ConditionFailed, "version %d of %s has been erased or tagged", rec.Version, rec.Name)
		}
		return nil
	})
	_, err = c.Publisher.Publish(ctx, upload)
	return err
}

// withRepeats lists an original, the version that was named, and their repeats. The oldest is
// first, so that a request which fails halfway can be sent again.
func (c *call) withRepeats(newest *object.Record, name object.Name, original, named object.Version) []object.Version {
	versions := []object.Version{original, named}
	fromNamed, _ := c.Catalog.At(name, named)
	for _, rec := range [...]object.Record{*newest, fromNamed} {
		for searched := 0; searched < maxVersionsSearched && rec.Version > original; searched++ {
			if c.originalOf(&rec) == original {
				versions = append(versions, rec.Version)
			}
			rec, _ = c.Catalog.Before(name, rec.Version)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// eraseEach gives the marker that the ledger left, if the last version was the name's newest. From
// format 6 the ledger refuses a file's earlier numbers with Conflict, and erases them with its last.
func (c *call) eraseEach(name object.Name, versions []object.Version, isOrigins bool) (marker object.Record, err error) {
	erase := c.Publisher.Erase
	if isOrigins {
		erase = c.Buckets.YieldToOrigin
	}
	for i, version := range versions {
		marker, err = erase(c.ctx, name, version)
		goesWithLast := reasonOf(err) == object.Conflict && i < len(versions)-1
		if err != nil && reasonOf(err) != object.NotFound && !goesWithLast {
			return object.Record{}, err
		}
	}
	return marker, nil
}

// markAsRepeat has the marker that an erasure left stand for the one that it uncovered, since S3
// would have only that one.
func (c *call) markAsRepeat(marker *object.Record, original object.Version) error {
	ctx := caller.Itself(c.ctx)
	link := noTags + object.RepeatMark(original)
	if err := c.Settings.Set(ctx, marker.TagsKey(), []byte(link)); err != nil {
		return err
	}
	if _, isKept := c.Catalog.At(marker.Name, marker.Version); !isKept { // so nothing else would remove it
		return c.Settings.Set(ctx, marker.TagsKey(), nil)
	}
	return nil
}
