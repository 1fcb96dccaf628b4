package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// MaxResolutions bounds how often a door resolves one request. Each time takes a change that bears
// on it, or an excerpt.
const MaxResolutions = 8

// An Outdated ends a read whose door has resolved the request by the wrong view. The door must
// resolve it again: by Excerpt or, if that is nil, by the box's own catalogue.
type Outdated struct{ Excerpt *object.Excerpt }

func (*Outdated) Error() string {
	return "what this path stands for kept changing during the read; try again"
}

// AsOutdated is nil for any other error.
func AsOutdated(err error) *Outdated {
	if err == nil {
		return nil
	}
	outdated, _ := errors.AsType[*Outdated](err)
	return outdated
}

// CheckView is for a door at a box that is not fresh, whose answer opens no name. It waits as a read
// would. It fails only with an Outdated, or if the door's view is known to be too old, or the box has no room to wait.
// Of the query it takes the host, the excerpt, the time spent, the proof and the name, which may be empty.
func CheckView(ctx context.Context, reader Reader, of *Query) error {
	q := Query{Name: of.Name, Host: of.Host, IsResolved: true, Excerpt: of.Excerpt, Spent: of.Spent, Proof: of.Proof, OnlySettings: true, Peek: true}
	q.Span = func(object.Record) object.Span { return object.Span{} }
	_, err := reader.Open(ctx, q)
	if AsOutdated(err) != nil || isNotNow(err) {
		return err
	}
	return nil
}

func isNotNow(err error) bool { return err != nil && object.AsRefusal(err).Reason == object.NotNow }

// RefuseForeign ends a read whose door has found that its path names another bucket than its host
// name's. That may have changed, so the box makes sure first. The query is as for CheckView.
func RefuseForeign(ctx context.Context, reader Reader, view Catalog, q *Query, bucket string) error {
	if !view.Fresh(ctx) {
		if err := CheckView(ctx, reader, &Query{Host: q.Host, Excerpt: q.Excerpt}); err != nil {
			return err
		}
	}
	return cmp.Or(ConfirmHost(ctx, view, q.Host, bucket), error(new(Outdated)))
}

// ViewOf is the Catalog by which a door resolves a request: the box's own, if the excerpt is nil.
// Otherwise it has the excerpt's host name, settings and records, and none of the box's.
func ViewOf(own Catalog, x *object.Excerpt) Catalog {
	if x == nil {
		return own
	}
	return &excerptView{Catalog: own, excerpt: x}
}

type excerptView struct {
	Catalog
	excerpt *object.Excerpt
}

func (*excerptView) Fresh(context.Context) bool { return false }

func (v *excerptView) Position() object.Version { return v.excerpt.AsOf }

func (v *excerptView) BucketAt(host string) (name string, ok bool) {
	if host == v.excerpt.Topic.Host {
		name = v.excerpt.Terms.Owner
	}
	return name, name != ""
}

func (v *excerptView) HostFreed(string) object.Version { return v.excerpt.Terms.HostFreed }

func (v *excerptView) Bucket(name string) object.Bucket { return v.excerpt.Bucket(name).Settings }

func (v *excerptView) RulesSince(bucket string) object.Version {
	return v.excerpt.Bucket(bucket).RulesSince
}

func (v *excerptView) IsInRelease(_ object.Name, stored object.Version) bool {
	return slices.Contains(v.excerpt.Files(), stored)
}

// HeadersOf is for an older file that stands in. Only the box's own catalogue has records of those.
func (v *excerptView) HeadersOf(bucket string, release object.Version) (text string, known bool) {
	if release > v.Catalog.Position() {
		return "", false
	}
	return v.Catalog.HeadersOf(bucket, release)
}

func (v *excerptView) Newest(name object.Name) (object.Record, bool) { return v.excerpt.Newest(name) }

func (v *excerptView) At(name object.Name, version object.Version) (object.Record, bool) {
	return v.excerpt.At(name, version)
}

func (v *excerptView) Forgotten(name object.Name) object.Version {
	return v.excerpt.Entry(name).Forgotten
}
