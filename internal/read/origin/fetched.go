package origin

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Fetched is a reader that asks the origin only for names that it may have given before. It is for
// services, which look for many names in vain, and can do nothing with a redirect.
func (r *Reader) Fetched() api.Reader { return fetched{r} }

type fetched struct{ all *Reader }

func (f fetched) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.Version != 0 {
		return f.all.Open(ctx, q)
	}
	answer, err := f.all.open(ctx, q, (*Reader).mayHaveFetched)
	if err != nil && isAbsence(object.AsRefusal(err)) {
		missing := *object.AsRefusal(err)
		missing.Reason = object.NotFound
		missing.Redirect = nil
		return answer, &missing
	}
	return answer, err
}

// mayHaveFetched goes by the whole bucket for a name with no record, since one that has made way or expired may leave none.
func (r *Reader) mayHaveFetched(q api.Query) bool {
	if !r.backs(q) {
		return false
	}
	rec, known := r.cfg.Ledger.Newest(q.Name)
	switch {
	case known && !rec.Deleted:
		return true
	case !known && r.cfg.Ledger.Forgotten(q.Name) == 0:
		return false
	}
	// A service looks for a file of a folder's name first, and the origin's page there would hide the folder.
	return !r.mayBeFolder(q.Name)
}

// maxFolderPageRecords ends the look for a live name in a folder. By then it has passed more deletions than a service may
// look through, so the service's own listing is refused, and does not say that the name is missing.
const maxFolderPageRecords = 1 << 15

// mayBeFolder reports whether a name has, below it, one that is not deleted.
func (r *Reader) mayBeFolder(name object.Name) bool {
	after := ""
	for pageRecords := 1; pageRecords <= maxFolderPageRecords; pageRecords *= 2 {
		page := r.cfg.Ledger.List(string(name)+"/", after, pageRecords)
		if slices.ContainsFunc(page, func(rec object.Record) bool { return !rec.Deleted }) {
			return true
		}
		if len(page) < pageRecords {
			return false
		}
		after = string(page[len(page)-1].Name)
	}
	return true
}
