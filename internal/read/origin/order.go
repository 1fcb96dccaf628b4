package origin

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// One URL may be answered by several records in turn: its query's, its key's, and a publisher's of a name that covers it.
// They have versions of their own, so whichever takes over must be newer than the last.

// isOutranked reports whether a URL of a fetched record may since have been answered by a later one.
// The record then holds no longer, and the origin's next answer is a new version, even with the same bytes.
func (r *Reader) isOutranked(rec *object.Record, q question) bool {
	return rec.Version < q.queriesSince || r.mayHaveBeenTakenDown(rec, q)
}

// mayHaveBeenTakenDown reports whether a purge may have ended a publisher's deletion that covered a record.
func (r *Reader) mayHaveBeenTakenDown(rec *object.Record, q question) bool {
	if rec.Origin.Purged >= q.purged {
		return false
	}
	for _, name := range q.covers {
		if name != "" && r.cfg.Ledger.LastWritten(name) > rec.Version {
			return true
		}
	}
	return false
}

// absentSince is the least version of a name's 404. A purge is later than any deletion that it ends.
func (q question) absentSince() object.Version {
	if q.covers == ([3]object.Name{}) {
		return q.queriesSince
	}
	return max(q.queriesSince, q.purged, q.hiddenBy)
}

// openInOrder reads the record that a question is about.
func (r *Reader) openInOrder(ctx context.Context, q api.Query, asked question) (api.Answer, error) {
	for _, name := range asked.covers {
		if name != "" && !slices.Contains(q.RestsOn, name) {
			q.RestsOn = append(q.RestsOn, name)
		}
	}
	least := q.MinVersion
	if least <= asked.absentSince() && !q.SawLost && !r.isWatch(&q, asked) {
		q.MinPosition = max(q.MinPosition, least)
		q.MinVersion = 0
	}
	answer, err := r.openAs(ctx, q, asked.name)
	if err == nil {
		return r.inOrder(answer, asked, least)
	}
	absence := *object.AsRefusal(err)
	if absence.Reason != object.NotFound {
		return answer, err
	}
	absence.Version = max(absence.Version, asked.absentSince())
	return answer, &absence
}

// isWatch reports whether a read waits for the version after a file that it may be given.
func (r *Reader) isWatch(q *api.Query, asked question) bool {
	if q.Patience == 0 || asked.isHidden() {
		return false
	}
	newest, known := r.cfg.Ledger.Newest(asked.name)
	return known && !newest.Deleted && q.MinVersion == newest.Version+1
}

// inOrder passes an answer on, unless a publisher's record covers it or it is below a least version.
func (r *Reader) inOrder(answer api.Answer, asked question, least object.Version) (api.Answer, error) {
	isFetched := answer.Record.Origin != nil
	isHidden := isFetched && asked.hiddenBy != 0
	isOverruled := isFetched && asked.isOverruled && answer.Stale
	if !isHidden && !isOverruled && answer.Record.Version >= least {
		return answer, nil
	}
	discard(&answer)
	name := asked.name.WithoutQuery()
	switch {
	case isHidden && r.publishersVersion(name) == 0:
		return api.Answer{}, errHidden(name, asked, &answer, nil)
	case isFetched && !answer.Stale && asked.origin == "":
		return api.Answer{}, api.ErrRerouted
	}
	return api.Answer{}, object.Refuse(object.NotNow, "this box can't reach a version of %s that is new enough; try again, or try another box", name)
}
