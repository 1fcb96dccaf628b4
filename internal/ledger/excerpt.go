package ledger

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/consult"
	"harborline.example/tidewater/internal/object"
)

// Excerpt is for a box that is behind. It gives the last that a trusted box has sent about a
// topic, or nil, and has another asked for if the urgency says so. It does not block.
func (l *Ledger) Excerpt(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	if l.excerpts.IsAhead() && l.replica.Lease.Within(consult.MaxLag) {
		urgency = object.AskNever // it has nearly caught up, and more news would keep it from ever being fresh
	}
	return l.excerpts.Excerpt(topic, urgency)
}

// ToldParts gives a page of a large version's parts, or nil unless a trusted box has sent it to this one. Do not modify them.
func (l *Ledger) ToldParts(rec *object.Record, page int) []object.Record {
	return l.excerpts.ToldParts(rec, page)
}

// AskForParts returns when ToldParts or the catalogue has a page, or no trusted box answers any more, or ctx ends.
func (l *Ledger) AskForParts(ctx context.Context, rec *object.Record, page int) {
	l.excerpts.AskForParts(ctx, rec, page)
}

// Overruling is the position of any excerpt that a read of a topic would go back from, if it went
// by x, or by the catalogue if that is nil. Otherwise it is zero.
func (l *Ledger) Overruling(topic object.Topic, x *object.Excerpt) object.Version {
	return l.excerpts.Overruling(topic, x)
}

// Shown is what any excerpts from beyond a position have said of who may read in a bucket.
// It is cheap enough for every read.
func (l *Ledger) Shown(bucket string, beyond object.Version) object.Shown {
	return l.excerpts.Shown(bucket, beyond)
}

// IsAnswered reports whether a trusted box that is up to date has lately answered this one.
func (l *Ledger) IsAnswered() bool { return l.excerpts.IsAnswered() }

// IsRevokedAhead reports whether a token has been revoked by an entry that the box has yet to get.
// A box that is behind asks a trusted box, and waits for that. One that is cut off goes by what it was told.
func (l *Ledger) IsRevokedAhead(ctx context.Context, id string) bool {
	ctx = context.WithoutCancel(ctx) // a client may send a whole write, and leave
	for {
		changed := l.Changed()
		if !l.hasHeardOfMore() || l.Fresh(ctx) {
			break
		}
		revoked, asking := l.excerpts.Revoked()
		if slices.Contains(revoked, id) {
			return true
		}
		if asking == nil {
			break
		}
		select {
		case <-asking:
		case <-changed:
		}
	}
	return slices.Contains(l.Shown("", l.Position()).Revoked, id)
}

// Terms are this box's own settings for a topic.
func (l *Ledger) Terms(topic object.Topic) object.Terms { return l.catalog.Terms(topic) }

// Foreseen has the history spans, beyond this box's position, of the excerpts that it has had.
// It is cheap enough for every read. Do not modify them.
func (l *Ledger) Foreseen() []object.HistorySpan { return l.excerpts.Foreseen() }

func (l *Ledger) newExcerpts() *consult.Service {
	dir := l.config.Dir
	if l.config.Progress.Path != "" {
		dir = filepath.Dir(l.config.Progress.Path)
	}
	if l.config.Self.Trusted {
		l.catalog.TrackChanges()
	}
	return consult.New(consult.Config{
		Net:        l.config.Net,
		Signer:     l.config.Signer,
		Catalog:    l.catalog,
		Parent:     l.follower.Parent,
		OnAnswer:   l.follower.NoteExcerpt,
		CompleteAt: l.replica.Lease.Proven,
		Origin:     l.replica.Origin,
		Path:       filepath.Join(dir, "excerpts"),
		Log:        l.config.Log,
		IsCurrent: func() bool {
			return l.config.Self.Trusted && time.Since(l.replica.Lease.Proven()) < consult.MaxLag
		},
	})
}
