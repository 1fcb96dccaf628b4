package web

import (
	"context"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

// A client that goes by numbers keeps one for each path. But a rewrite or a fallback lets one path stand for several names in turn, and their
// versions are in no order. So the answers at such a path are ordered by when they became its answer, which is no earlier than the rule that chose them.
// A 404 has that number as its own. A stand-in keeps its version, and has the rule's number beside it.

// errOutranked refuses a stand-in to a client that has asked for no such version. It goes with the rule's number.
var errOutranked = object.Refuse(object.NotNow, "this path now stands for an older object than the least version asked for; ask again without that")

// mayHaveSeenAStandIn reports whether a read's least version may have been given for a stand-in: the box has got that far, and the name has been missing since before.
func (fe *Frontend) mayHaveSeenAStandIn(a *ask, q api.Query, position object.Version) bool {
	if a.site.bucket == "" || a.least == 0 || a.least > position || q.SawLost {
		return false
	}
	page, known := fe.cfg.Catalog.Newest(q.Name)
	if known && (!page.Deleted || page.Version >= a.least) {
		return false
	}
	history := fe.cfg.Network.History
	return (history == nil || !history.GivenUp(a.least)) && fe.cfg.Gate.Admit(q.Name, q.Proof) == nil
}

// openPastStandIn is for such a read. The path may have another stand-in by now, or none.
func (fe *Frontend) openPastStandIn(ctx context.Context, a *ask, q api.Query, jar *session.Jar) (api.Answer, error) {
	rule := a.site.rerouted
	standIn, known := fe.cfg.Catalog.Newest(a.fallback)
	isPresent := known && !standIn.Deleted
	switch {
	case q.Patience != 0 && fe.asksForTheNext(a, q.Name, &standIn):
	case !isPresent:
		return fe.openGone(ctx, a, q, jar)
	case standIn.Version < a.least && fe.isOutranked(a, q, &standIn):
		return api.Answer{}, errOutranked
	}
	answer, err := fe.openOrFallBack(ctx, a, q, jar)
	if err != nil && object.AsRefusal(err).Reason == object.NotNow && standIn.Version > rule {
		// In a cut, the version that the client was given under the rule's number may be the only one in reach.
		then, _ := fe.cfg.Catalog.Before(a.fallback, rule+1)
		if then.Version != 0 && then.Version < a.least && fe.isOutranked(a, q, &then) {
			return answer, errOutranked
		}
	}
	return answer, err
}

// asksForTheNext reports whether a least version is a watch's: one above a number that the path may have now.
func (fe *Frontend) asksForTheNext(a *ask, page object.Name, standIn *object.Record) bool {
	seen := a.least - 1
	deletion, known := fe.cfg.Catalog.Newest(page)
	if !known {
		deletion.Version = fe.cfg.Catalog.Forgotten(page)
	}
	return seen >= a.site.rerouted || seen == deletion.Version || seen == standIn.Version && a.least != a.site.rerouted
}

// isOutranked reports whether a stand-in would satisfy a client by its rule's number.
func (fe *Frontend) isOutranked(a *ask, q api.Query, standIn *object.Record) bool {
	return a.least <= a.site.rerouted && fe.ranksAsItsRule(a, standIn) && fe.cfg.Gate.Admit(a.fallback, q.Proof) == nil
}

// openGone gives a 404 a number that the client will not take for a box's that is behind, and that a box with the old rule has yet to reach.
func (fe *Frontend) openGone(ctx context.Context, a *ask, q api.Query, jar *session.Jar) (api.Answer, error) {
	seen := a.least
	q.MinPosition = max(q.MinPosition, seen)
	q.MinVersion = 0
	a.least = 0
	answer, err := fe.openOrFallBack(ctx, a, q, jar)
	if !isNotFound(err) {
		return answer, err
	}
	absence := *object.AsRefusal(err)
	absence.Version = max(absence.Version, seen, a.site.rerouted)
	return answer, &absence
}

// ranksAsItsRule reports whether a stand-in is older than the rule that chose it, and was its name's newest when that came.
// One from before a forced recovery is not known to have been, since a later version may have been given up.
func (fe *Frontend) ranksAsItsRule(a *ask, standIn *object.Record) bool {
	rule := a.site.rerouted
	history := fe.cfg.Network.History
	if standIn.Version >= rule || history != nil && standIn.Version < history.Opening(rule) {
		return false
	}
	then, _ := fe.cfg.Catalog.Newest(standIn.Name)
	if then.Version > rule {
		then, _ = fe.cfg.Catalog.Before(standIn.Name, rule+1)
	}
	return then.Version == standIn.Version
}
