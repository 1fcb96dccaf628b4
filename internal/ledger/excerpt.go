package ledger

import (
	"time"

	"harborline.example/tidewater/internal/ledger/consult"
	"harborline.example/tidewater/internal/object"
)

// Excerpt is for a box that is behind. It gives the last that a trusted box has sent about a
// topic, or nil, and has another asked for if the urgency says so. It does not block.
func (l *Ledger) Excerpt(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	return l.excerpts.Excerpt(topic, urgency)
}

// DeletedAt is the position of the last deletion of a name that an excerpt has shown, or zero.
func (l *Ledger) DeletedAt(name object.Name) object.Version { return l.excerpts.DeletedAt(name) }

// Terms are this box's own settings for a topic.
func (l *Ledger) Terms(topic object.Topic) object.Terms { return l.catalog.Terms(topic) }

// Foreseen has the history spans, beyond this box's position, of the excerpts that it has had.
// It is cheap enough for every read. Do not modify them.
func (l *Ledger) Foreseen() []object.HistorySpan { return l.excerpts.Foreseen() }

func (l *Ledger) newExcerpts() *consult.Service {
	return consult.New(consult.Config{
		Net:     l.config.Net,
		Signer:  l.config.Signer,
		Catalog: l.catalog,
		Parent:  l.follower.Parent,
		IsCurrent: func() bool {
			return l.config.Self.Trusted && time.Since(l.replica.Lease.Proven()) < consult.MaxLag
		},
	})
}
