package s3

import (
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// Tags are kept as x-amz-tagging gives them: as a query string. They mean nothing to the network.
const (
	// These are S3's limits.
	maxObjectTags    = 10
	maxBucketTags    = 50
	maxTagKeyRunes   = 128
	maxTagValueRunes = 256

	// retagTries is how many new versions of its name a tagging may lose to.
	retagTries = 4

	bucketTagsPrefix = "bucket-tags/"
	// noTags stands for none where an empty setting would be no setting, and so bring back a record's own.
	noTags = "&"
)

type tag struct{ Key, Value string }

type tagging struct {
	TagSet  struct{ Tag []tag }
	Unknown unknown `xml:",any"`
}

func encodeTags(tags url.Values, most int) (string, error) {
	if len(tags) > most {
		return "", fault.Bad("InvalidTag", "there may be %d tags at most", most)
	}
	for key, values := range tags {
		if len(values) > 1 || !isValidTag(key, values[0]) {
			return "", fault.Bad("InvalidTag", "a tag is text, with a key of its own of 1 to %d characters and a value of up to %d", maxTagKeyRunes, maxTagValueRunes)
		}
	}
	return tags.Encode(), nil
}

func isValidTag(key, value string) bool {
	isText := utf8.ValidString(key+value) && !strings.ContainsFunc(key+value, unicode.IsControl)
	fits := utf8.RuneCountInString(key) <= maxTagKeyRunes && utf8.RuneCountInString(value) <= maxTagValueRunes
	return key != "" && isText && fits
}

func decodeTags(encoded string) (tags []tag) {
	values, _ := url.ParseQuery(encoded)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		tags = append(tags, tag{key, values.Get(key)})
	}
	return tags
}

// headerTags are those that a new version is to have.
func (c *call) headerTags() (string, error) {
	tags, err := url.ParseQuery(strings.Join(c.r.Header.Values("X-Amz-Tagging"), "&"))
	if err != nil {
		return "", fault.Bad("InvalidArgument", "x-amz-tagging must be encoded as a query string")
	}
	return encodeTags(tags, maxObjectTags)
}

func (c *call) receiveTags(most int) (string, error) {
	var order tagging
	if err := c.receive(&order); err != nil {
		return "", err
	}
	if err := refuseUnknown(order.Unknown); err != nil {
		return "", err
	}
	tags := url.Values{}
	for _, t := range order.TagSet.Tag {
		tags.Add(t.Key, t.Value)
	}
	return encodeTags(tags, most)
}

func (c *call) sendTags(tags []tag) error {
	var result tagging
	result.TagSet.Tag = tags
	return c.send("Tagging", result)
}

// tagsOf is what a version was published with, unless that has been replaced.
func (c *call) tagsOf(rec *object.Record) string {
	rec = c.latestOf(rec)
	if later, ok := c.Settings.Setting(rec.TagsKey()); ok {
		return strings.TrimPrefix(string(later), noTags)
	}
	return rec.Tags
}

// latestOf gives the record that has a version's tags: its latest repeat, or else its own.
func (c *call) latestOf(rec *object.Record) *object.Record {
	if number := c.Catalog.LatestNumber(rec.Name, rec.Version); number != rec.Version {
		if latest, isKept := c.Catalog.At(rec.Name, number); isKept {
			return &latest
		}
	}
	return rec
}

// namedVersion finds the version that a request about tags or an ACL names. Those have no need of its bytes.
func (c *call) namedVersion() (rec object.Record, err error) {
	q := api.Query{Name: c.name, Peek: true}
	q.Version, err = parseVersionID(c.query.Get("versionId"))
	if err != nil {
		return rec, err
	}
	q.MinPosition = c.Catalog.Position()
	answer, err := c.open(q)
	if answer.Stale {
		c.w.Header().Set(reply.HeaderStale, "1")
	}
	if err == nil {
		c.tellVersion(answer.Record.Version)
	}
	return answer.Record, err
}

func (c *call) getObjectTags() error {
	rec, err := c.namedVersion()
	if err != nil {
		return err
	}
	return c.sendTags(decodeTags(c.tagsOf(&rec)))
}

func (c *call) putObjectTags() error {
	tags, err := c.receiveTags(maxObjectTags)
	if err != nil {
		return err
	}
	return c.retag(tags)
}

func (c *call) deleteObjectTags() error { return c.noContent(c.retag("")) }

func (c *call) retag(tags string) error {
	// The newest version may have been acknowledged at another box a moment ago.
	if err := c.catchUp(); err != nil {
		return err
	}
	for range retagTries {
		if err := c.retagOnce(tags); !errors.Is(err, errReplaced) {
			return err
		}
	}
	return object.Refuse(object.NotNow, "%s kept being replaced, so it was not tagged; try again, or name a versionId", c.name)
}

var errReplaced = object.Refuse(object.Conflict, "the version was replaced before it was tagged")

// retagOnce sees to it that the record is still the one that the request names, or a copy onto itself or an undo could drop the tags.
func (c *call) retagOnce(tags string) error {
	named, err := c.namedVersion()
	if err != nil {
		return err
	}
	rec := c.latestOf(&named)
	ctx := caller.BasedOn(c.ctx, object.Basis{Name: rec.Name}, func() error {
		now, _ := c.Catalog.Newest(rec.Name)
		if c.namesVersion() {
			now = *c.latestOf(rec)
		}
		if now.Version != rec.Version {
			return errReplaced
		}
		return nil
	})
	if err := c.setUnder(ctx, rec.TagsKey(), noTags+tags); err != nil {
		return err
	}
	// The ledger drops the setting with its version, unless that went first.
	if _, still := c.Catalog.At(rec.Name, rec.Version); !still {
		return c.Settings.Set(caller.Itself(c.ctx), rec.TagsKey(), nil)
	}
	return nil
}

func (c *call) set(key, value string) error { return c.setUnder(c.ctx, key, value) }

func (c *call) setUnder(ctx context.Context, key, value string) error {
	if err := c.permitSetting(); err != nil {
		return err
	}
	return c.Settings.Set(caller.Assuming(ctx, c.checkACL), key, []byte(value))
}

func (c *call) getBucketTags() error {
	tags, _ := c.Settings.Setting(bucketTagsPrefix + c.bucket)
	if len(tags) == 0 {
		return errNoSetting("NoSuchTagSet")
	}
	return c.sendTags(decodeTags(string(tags)))
}

func (c *call) putBucketTags() error {
	tags, err := c.receiveTags(maxBucketTags)
	if err != nil {
		return err
	}
	return c.noContent(c.set(bucketTagsPrefix+c.bucket, tags))
}

func (c *call) deleteBucketTags() error { return c.noContent(c.set(bucketTagsPrefix+c.bucket, "")) }
