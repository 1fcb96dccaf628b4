package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// In S3, deleting a key's newest version uncovers the one before. Version numbers never go back,
// so this port publishes that one again, and treats the repeat and its original as one version.

const (
	// repeatPrefix and the original's number are a repeat's Multipart, or a marker's tags.
	// No upload has such an ID, and no client can tag a marker.
	repeatPrefix = "repeats-"
	// maxUndoRounds is how often a deletion looks again at a name that others keep changing.
	maxUndoRounds = 16
	// maxRepeating is how many versions a box copies at once for deletions, which are admitted
	// as requests that move no bytes.
	maxRepeating = 8
)

// originalOf gives the version that a record repeats, or else the record's own.
func (c *call) originalOf(rec *object.Record) object.Version {
	link := rec.Multipart
	if rec.Deleted {
		link = c.tagsOf(rec)
	}
	number, isRepeat := strings.CutPrefix(link, repeatPrefix)
	if !isRepeat {
		return rec.Version
	}
	original, _ := strconv.ParseUint(number, 10, 64)
	return object.Version(original)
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
		if covered.Version != 0 && !covered.Deleted {
			err = c.repeat(turn, &covered, newest.Version)
		}
		if reason := reasonOf(err); reason == object.ConditionFailed || reason == object.NotFound {
			continue
		}
		if err != nil {
			return err
		}
		uncovered := c.originalOf(&covered)
		marker, err := c.eraseEach(name, c.withRepeats(&newest, name, original, version))
		if err == nil && marker.Version != 0 && covered.Deleted {
			err = c.markAsRepeat(&marker, uncovered)
		}
		if err != nil {
			return err
		}
		// Another request may have erased a version while it was being repeated. Each looks again
		// after its own commit, so one of the two sees both.
		if _, isKept := c.Catalog.At(name, covered.Version); covered.Version != 0 && !isKept {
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

// coveredBy gives the version or marker that erasing an original and its repeats uncovers. That
// is zero if the name's newest is not among them, or nothing else is left. It is zero for what an
// origin gave, too: a repeat would be a publisher's, and so outlast the origin's changes and
// withdrawals, and be run if it is a .wasm.
func (c *call) coveredBy(newest *object.Record, original object.Version) (object.Record, error) {
	rec := *newest
	if c.originalOf(&rec) != original {
		return object.Record{}, nil
	}
	for range maxVersionsSearched {
		rec, _ = c.Catalog.Before(rec.Name, rec.Version)
		if rec.Origin != nil {
			return object.Record{}, nil
		}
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
	ctx := caller.Assuming(c.ctx, func() error {
		if _, isKept := c.Catalog.At(rec.Name, rec.Version); !isKept {
			return object.Refuse(object.NotFound, "version %d of %s has been erased", rec.Version, rec.Name)
		}
		return nil
	})
	tags := c.tagsOf(rec)
	if rec.Tags == object.ModuleTags { // under its later tags, the repeat could be run
		tags = rec.Tags
	}
	_, err = c.Publisher.Publish(ctx, api.Upload{
		Name:        rec.Name,
		Size:        rec.Size,
		Body:        body,
		Condition:   object.Condition{Below: newest + 1, Sender: turn},
		ContentType: rec.ContentType,
		Meta:        rec.Meta,
		Parts:       rec.Parts,
		PartsMD5:    rec.MD5,
		Tags:        tags,
		Multipart:   repeatPrefix + reply.Decimal(c.originalOf(rec)),
		Copied:      &object.Source{},
		Permit:      func() error { return c.permitIn(turn) },
		Patience:    turn.Patience(),
	})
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

// eraseEach gives the marker that the ledger left, if the last version was the name's newest.
func (c *call) eraseEach(name object.Name, versions []object.Version) (marker object.Record, err error) {
	for _, version := range versions {
		marker, err = c.Publisher.Erase(c.ctx, name, version)
		if err != nil && reasonOf(err) != object.NotFound {
			return object.Record{}, err
		}
	}
	return marker, nil
}

// markAsRepeat has the marker that an erasure left stand for the one that it uncovered, since S3
// would have only that one.
func (c *call) markAsRepeat(marker *object.Record, original object.Version) error {
	ctx := caller.Itself(c.ctx)
	link := noTags + repeatPrefix + reply.Decimal(original)
	if err := c.Settings.Set(ctx, marker.TagsKey(), []byte(link)); err != nil {
		return err
	}
	if _, isKept := c.Catalog.At(marker.Name, marker.Version); !isKept { // so nothing else would remove it
		return c.Settings.Set(ctx, marker.TagsKey(), nil)
	}
	return nil
}
