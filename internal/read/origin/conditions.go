package origin

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// conditionWait is how long a conditional write waits for the origin. It is short, since later writes of the name wait behind it.
const conditionWait = 3 * time.Second

// Conditions wraps a Publisher, so that a write's condition goes by what a read would get. The ledger alone can't tell,
// since it has no record of a file that has made way, or that nobody has read yet.
// catchUp must return once the box has everything that was acknowledged before the call.
func (r *Reader) Conditions(next api.Publisher, catchUp func(context.Context) error) api.Publisher {
	return conditional{Publisher: next, origins: r, catchUp: catchUp}
}

type conditional struct {
	api.Publisher
	origins *Reader
	catchUp func(context.Context) error
}

// Publish asks the origin once the bytes are safe, or the answer would be as old as the upload is long.
func (p conditional) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	if !asksWhatIsThere(u.Condition) {
		return p.Publisher.Publish(ctx, u)
	}
	permit := u.Permit
	isFetched := false
	u.Permit = func() (err error) {
		isFetched, err = p.fetch(ctx, u.Name)
		if err == nil && isFetched && u.Condition.Absent {
			err = p.catchUp(ctx) // another box may have just confirmed its deletion
		}
		if err == nil && permit != nil {
			err = permit()
		}
		// This is not left to the ledger, where the file may have made way again by then.
		if err == nil && isFetched && u.Condition.Absent && !p.origins.meantToBeMissing(u.Name) {
			return object.Refuse(object.ConditionFailed, "%s exists: the bucket's origin has it", u.Name)
		}
		return err
	}
	rec, err := p.Publisher.Publish(ctx, u)
	if isFetched && !u.Condition.Absent {
		err = p.blameEviction(u.Name, err)
	}
	return rec, err
}

func (p conditional) Delete(ctx context.Context, name object.Name, c object.Condition) (object.Record, error) {
	if !asksWhatIsThere(c) {
		return p.Publisher.Delete(ctx, name, c)
	}
	isFetched, err := p.fetch(ctx, name)
	if err != nil {
		return object.Record{}, err
	}
	rec, err := p.Publisher.Delete(ctx, name, c)
	if isFetched {
		return rec, p.blameEviction(name, err)
	}
	foundNothing := err != nil && object.AsRefusal(err).Reason == object.ConditionFailed && c.Present && len(c.OneOf) == 0
	if foundNothing && p.isServedByQuery(name) {
		c.Present = false
		return p.Publisher.Delete(ctx, name, c)
	}
	return rec, err
}

// isServedByQuery reports whether a key that has no file of its own has an origin's answer to some query.
func (p conditional) isServedByQuery(name object.Name) bool {
	found := p.origins.cfg.Ledger.ListWithQueries(string(name), "", 1)
	return len(found) > 0 && found[0].Name == name && !found[0].Deleted && found[0].Origin != nil
}

// Erase finds the answer to a query by its key and number, since no client can spell its name.
func (p conditional) Erase(ctx context.Context, name object.Name, v object.Version) (object.Record, error) {
	stored, known := p.origins.cfg.Ledger.Lookup(v)
	if !known || stored.Name.WithoutQuery() != name {
		return p.Publisher.Erase(ctx, name, v)
	}
	deletion, err := p.Publisher.Erase(ctx, stored.Name, v)
	deletion.Name = deletion.Name.WithoutQuery()
	return deletion, err
}

func asksWhatIsThere(c object.Condition) bool { return c.Absent || c.Present || len(c.OneOf) > 0 }

// fetch brings a name up to date as a read would, and reports whether it then has a file from the origin.
func (p conditional) fetch(ctx context.Context, name object.Name) (bool, error) {
	q := api.Query{Name: name, Peek: true, ForCondition: true}
	newest, known := p.origins.cfg.Ledger.Newest(name)
	isPublishers := known && newest.Origin == nil
	if isPublishers || !p.origins.backs(q) {
		return false, nil
	}
	answer, err := p.origins.Open(ctx, q)
	if err == nil {
		discard(&answer)
		return answer.Record.Origin != nil, nil
	}
	if isAbsence(object.AsRefusal(err)) {
		return false, nil
	}
	return false, object.Refuse(object.NotNow, "the condition on %s can't be tested without the bucket's origin, so nothing changed: %v", name, err)
}

// openForCondition gives no stale copy. A stale read passes, but a write that went by one would be kept.
func (r *Reader) openForCondition(ctx context.Context, q api.Query) (api.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, conditionWait)
	defer cancel()
	answer, err := r.open(ctx, q, (*Reader).backs)
	if err == nil && answer.Stale {
		discard(&answer)
		return api.Answer{}, object.Refuse(object.NotNow, "this box can't tell that it has the newest %s; try again", q.Name)
	}
	return answer, err
}

// blameEviction has a client try again whose condition failed while a file that was just fetched had made way.
func (p conditional) blameEviction(name object.Name, err error) error {
	if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
		return err
	}
	newest, known := p.origins.cfg.Ledger.Newest(name)
	if known && !newest.Deleted || p.origins.meantToBeMissing(name) {
		return err
	}
	return object.Refuse(object.NotNow, "%s made way for other objects before the condition was tested, so nothing changed; try again", name)
}
