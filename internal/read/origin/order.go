package origin

import (
	"context"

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
	return max(q.queriesSince, q.purged)
}

// openInOrder reads the record that a question is about.
func (r *Reader) openInOrder(ctx context.Context, q api.Query, asked question) (api.Answer, error) {
	least := q.MinVersion
	if least <= asked.absentSince() && !q.SawLost {
		q.MinPosition = max(q.MinPosition, least)
		q.MinVersion = 0
	}
	answer, err := r.openAs(ctx, q, asked.name)
	if err == nil && (answer.Record.Version < least || asked.isOverruled && answer.Stale && answer.Record.Origin != nil) {
		discard(&answer)
		return api.Answer{}, object.Refuse(object.NotNow, "this box can't reach a version of %s that is new enough; try again, or try another box", q.Name)
	}
	if err == nil || object.AsRefusal(err).Reason != object.NotFound {
		return answer, err
	}
	absence := *object.AsRefusal(err)
	absence.Version = max(absence.Version, asked.absentSince())
	return answer, &absence
}

// openUnbacked reads without asking an origin. If the bucket once had one, a reader who may have had its answer to this query keeps that, while the key has only an older one.
func (r *Reader) openUnbacked(ctx context.Context, q api.Query) (api.Answer, error) {
	asked := r.unbackedQuestion(&q)
	answer, err := r.openWithoutOrigin(ctx, q, asked)
	if now := r.unbackedQuestion(&q); now != asked { // a box that was behind catches up only as it reads
		discard(&answer)
		return r.openWithoutOrigin(ctx, q, now)
	}
	return answer, err
}

// openWithoutOrigin keeps a 404 as new as any that was given while the bucket had an origin.
func (r *Reader) openWithoutOrigin(ctx context.Context, q api.Query, asked question) (api.Answer, error) {
	if asked.queriesSince == 0 {
		return r.cfg.Next.Open(ctx, q)
	}
	answer, err := r.openInOrder(ctx, q, asked)
	if err == nil && asked.hiddenBy != 0 && answer.Record.Origin != nil {
		discard(&answer)
		asked.hiddenBy = max(asked.hiddenBy, asked.queriesSince)
		return api.Answer{}, errHidden(q.Name, asked, &answer, err)
	}
	return answer, err
}

func (r *Reader) unbackedQuestion(q *api.Query) question {
	if q.Version != 0 || q.OnlySettings {
		return question{name: q.Name}
	}
	bucket := r.cfg.Ledger.Bucket(q.Name.Bucket())
	if bucket.QueriesSince == 0 {
		return question{name: q.Name}
	}
	target := ""
	if q.Asked.Name == q.Name {
		target = targetOf(&bucket, q.Name.Key(), q.Asked.Path, "")
	}
	return question{name: r.nameLastSeen(q, &bucket), queriesSince: bucket.QueriesSince, hiddenBy: r.questionIn(&bucket, q.Name, target).hiddenBy}
}

func (r *Reader) nameLastSeen(q *api.Query, bucket *object.Bucket) object.Name {
	seen := max(q.MinVersion, q.MinPosition)
	if q.Asked.Name != q.Name {
		return q.Name
	}
	name := q.Name.WithQuery(targetOf(bucket, q.Name.Key(), q.Asked.Path, q.Asked.Query))
	own, _ := r.cfg.Ledger.Newest(name)
	plain, _ := r.cfg.Ledger.Newest(q.Name)
	// So an answer is never served without a key that is listed, and by which it can be taken down.
	isKeyFetched := plain.Origin != nil && !plain.Deleted
	if !isKeyFetched || min(seen, own.Version) <= plain.Version {
		return q.Name
	}
	return name
}
