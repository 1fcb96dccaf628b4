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

// Shown is what any excerpts from beyond a position have said of a host name and a name.
// It is cheap enough for every read.
func (l *Ledger) Shown(host string, name object.Name, beyond object.Version) object.Shown {
	return l.excerpts.Shown(host, name, beyond)
}

// IsUntold reports whether a trusted box is in reach, and its build keeps excerpts from this one.
func (l *Ledger) IsUntold() bool { return l.excerpts.IsUntold() }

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
