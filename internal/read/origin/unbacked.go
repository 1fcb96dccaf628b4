package origin

import (
	"context"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Taking an origin away reroutes every URL to its key, at that entry's position. A 404 has that as its version, and a file has it as its site's number.
// The one exception is for an answer that updates its key's file: whoever may have had it keeps it.

// openUnbacked reads without asking an origin.
func (r *Reader) openUnbacked(ctx context.Context, q api.Query) (api.Answer, error) {
	asked := r.unbackedQuestion(&q)
	answer, err := r.openWithoutOrigin(ctx, q, asked)
	now := r.unbackedQuestion(&q) // a box that was behind catches up only as it reads
	if now != asked {
		discard(&answer)
		return r.openWithoutOrigin(ctx, q, now)
	}
	return answer, err
}

func (r *Reader) openWithoutOrigin(ctx context.Context, q api.Query, asked question) (api.Answer, error) {
	if asked.queriesSince == 0 { // it never had one
		return r.cfg.Next.Open(ctx, q)
	}
	return r.openInOrder(ctx, q, asked)
}

func (r *Reader) unbackedQuestion(q *api.Query) question {
	if q.Version != 0 || q.OnlySettings {
		return question{name: q.Name}
	}
	bucket := r.cfg.Ledger.Bucket(q.Name.Bucket())
	if bucket.QueriesSince == 0 {
		return question{name: q.Name}
	}
	return r.questionAfterOrigin(q, &bucket)
}

func (r *Reader) questionAfterOrigin(q *api.Query, bucket *object.Bucket) question {
	ofKey := r.questionIn(bucket, q.Name, "")
	target := targetOf(bucket, q.Name.Key(), q.Asked.Path, q.Asked.Query)
	if q.Asked.Name != q.Name || target == ownTarget(bucket, q.Name.Key()) {
		return ofKey
	}
	ofKey.isOverruled = r.publishersVersion(q.Name) != 0
	ofURL := r.questionIn(bucket, q.Name.WithQuery(target), target)
	own, _ := r.cfg.Ledger.Newest(q.Name)
	kept, _ := r.cfg.Ledger.Newest(ofURL.name)
	wasHidden := ofURL.hiddenBy != 0 && ofURL.hiddenBy < bucket.QueriesSince
	if !kept.Updates(&own) || wasHidden || max(q.MinVersion, q.MinPosition) <= own.Version {
		return ofKey
	}
	if kept.Root == own.Root {
		ofURL.hiddenBy = ofKey.hiddenBy // the origin took this spelling for the key, and for no other name
	}
	return ofURL
}
