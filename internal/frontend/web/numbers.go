package web

import (
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A path may stand for several names in turn, whose versions are in no order. Cookies and tags keep the site's number too.
// A client that sends only Tidewater-Min-Version has one number for the path, so it is told when to take the site's for that.

// errOutranked refuses a stand-in to a client that has asked for no such version. It goes with the site's number.
var errOutranked = object.Refuse(object.NotNow, "this path now stands for an older object than the least version asked for; ask again without that")

// rerouted is at or above the site's number, and any that a client was given in place of a version.
func (fe *Frontend) rerouted(a *ask) object.Version {
	return max(a.target.Since, fe.cfg.Catalog.Bucket(a.site.Bucket).Rerouted())
}

// wantsNewerThanStandIn reports whether a least version is one that a deletion at the path has, and its stand-in lacks. No retry
// would help, so the client gets the deletion. So does one that may have seen the page under the fallback's number, as in one release.
func (a *ask) wantsNewerThanStandIn() bool {
	t := &a.target
	mayBeThePages := t.Kind == site.Fallback && t.Version == a.least
	return a.least != 0 && a.least <= t.Deletion && t.Kind != site.Slash && (t.Version < a.least || mayBeThePages)
}

// isWatch reports whether a read waits for the version after one that the path has now.
func (a *ask) isWatch(patience time.Duration) bool {
	seen := a.least - 1
	return patience != 0 && (seen == a.target.Absence || seen == a.target.Version)
}

// numberOfAbsence gives the version of a 404, and reports whether that is as new as the client asks.
// One that may have seen a stand-in gets the site's, which a box that still has that stand-in has yet to reach.
func (fe *Frontend) numberOfAbsence(a *ask, patience time.Duration) (object.Version, bool) {
	if a.least <= a.target.Absence {
		return a.target.Absence, true
	}
	rerouted := fe.rerouted(a)
	if a.least <= rerouted && !a.isWatch(patience) {
		return rerouted, true
	}
	return a.target.Absence, false
}

// isOutranked reports whether a stand-in that is too old for a client would satisfy it by the site's number.
func (fe *Frontend) isOutranked(a *ask, q *api.Query) bool {
	if a.least <= a.target.Version || a.least > fe.rerouted(a) || fe.cfg.Gate.Admit(q.Name, q.Proof) != nil {
		return false
	}
	return fe.ranksAsItsSite(a, a.target.Version) && (!a.isWatch(q.Patience) || a.least == fe.rerouted(a))
}

// ranksAsItsSite reports whether a stand-in's version is older than the site's number, and was its newest then.
// One from before a forced recovery is not known to have been, since a later one may have been given up.
func (fe *Frontend) ranksAsItsSite(a *ask, version object.Version) bool {
	rerouted := fe.rerouted(a)
	history := fe.cfg.Network.History
	return version == a.target.Version && version < rerouted && (history == nil || version >= history.Opening(rerouted))
}

// addNumbers tells such a client what it could not tell from a stand-in's own version.
func (fe *Frontend) addNumbers(add adder, a *ask, standIn *object.Record) {
	if a.target.Kind == site.Fallback && a.target.Deletion > standIn.Version {
		add(reply.HeaderDeletion, reply.Decimal(a.target.Deletion))
	}
	if fe.ranksAsItsSite(a, standIn.Version) {
		add(reply.HeaderRerouted, reply.Decimal(fe.rerouted(a)))
	}
}

// hasTakenOver reports whether a record is the fetched file to which a URL was rerouted when its origin was taken away.
func (fe *Frontend) hasTakenOver(a *ask, q *api.Query, rec *object.Record) bool {
	if a.site.QueriesSince == 0 || rec.Origin == nil || q.Version != 0 {
		return false
	}
	newest, _ := fe.cfg.Catalog.Newest(q.Name)
	return newest.Version == rec.Version && fe.cfg.Catalog.Bucket(q.Name.Bucket()).Origin == ""
}
