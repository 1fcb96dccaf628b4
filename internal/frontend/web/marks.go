package web

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	// headerWriteID is random, and the same in every try of one write. headerGivenUp lists those of earlier writes that the client has given up.
	headerWriteID = "Tidewater-Write-Id"
	headerGivenUp = "Tidewater-Given-Up"

	giveUpPrefix = "-/give-up/"
)

// writeOnce is write for a PUT or DELETE that a proxy may have repeated. The ledger refuses every try but the first,
// so it is among the refusals that a repeat is found, and given the first answer.
func (fe *Frontend) writeOnce(w http.ResponseWriter, r *http.Request, path string) error {
	mark, err := fe.markOf(r, path)
	if err != nil {
		return err
	}
	refusal := fe.write(w, r, path, mark, false)
	if refusal == nil || mark == nil {
		return refusal
	}
	reason := object.AsRefusal(refusal).Reason
	if !dependsOnTheLedger(reason) {
		if first, _ := fe.cfg.Catalog.OutcomeOf(mark.ID); first.Position != 0 {
			return object.Refuse(object.NotNow, "an earlier try of this write took effect, though this one was refused: %v", refusal)
		}
		return refusal
	}
	outcome, err := fe.cfg.Catalog.RefuseMarked(caller.Itself(context.WithoutCancel(r.Context())), mark, reason)
	switch {
	case err != nil:
		return err
	case outcome.Refused == 0:
		return fe.answerAgain(w, r, mark, outcome.Position)
	case outcome.Refused != reason:
		return object.Refuse(outcome.Refused, "an earlier try of this write of %s was refused, or its client has given it up, so it had no effect", mark.Name)
	}
	return refusal
}

// serveGiveUp answers once a marked write has taken effect, or never will. Its path means what it did at the write's own host name.
func (fe *Frontend) serveGiveUp(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodPost {
		reply.WrongMethod(w, "POST")
		return nil
	}
	r.Host = cmp.Or(r.URL.Query().Get("host"), r.Host)
	mark, err := fe.markOf(r, strings.TrimPrefix(path, giveUpPrefix))
	if err != nil {
		return err
	}
	if mark == nil {
		return object.Refuse(object.Malformed, "say which write to give up, by %s", headerWriteID)
	}
	ctx, grant, err := fe.authenticatePublisher(r, mark.Name.Bucket())
	if err != nil {
		return err
	}
	if _, err := fe.cfg.Catalog.RefuseMarked(caller.Itself(ctx), mark, object.Conflict); err != nil {
		return err
	}
	// The ledger tests no refusal's token, since a refusal changes no name. The box has now heard of any revocation before it.
	if err := fe.cfg.Keyring.Recheck(grant); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// dependsOnTheLedger reports whether one try of a write may be refused for a reason, and another take effect. A write gets that far only with a token.
func dependsOnTheLedger(reason object.Reason) bool {
	switch reason {
	case object.ConditionFailed, object.NotFound, object.Conflict, object.NoRoom, object.KeyReused:
		return true
	}
	return false
}

// markOf is nil for a write that has no ID.
func (fe *Frontend) markOf(r *http.Request, path string) (*object.WriteMark, error) {
	id := first(r.Header, headerWriteID)
	if id == "" {
		return nil, nil
	}
	name := fe.resolveAs(resolve.Literal, r.Host, path).Target.Name
	mark := &object.WriteMark{ID: object.WriteIDOf(name, id), Name: name}
	mark.Erased, _ = queryVersion(r.URL.RawQuery) // write refuses a bad one
	for earlier := range strings.FieldsFuncSeq(list(r.Header, headerGivenUp), func(c rune) bool { return c == ',' || c == ' ' }) {
		if len(mark.GivenUp) == object.MaxGivenUpWrites {
			return nil, object.Refuse(object.Malformed, "%s may list at most %d writes", headerGivenUp, object.MaxGivenUpWrites)
		}
		mark.GivenUp = append(mark.GivenUp, object.WriteIDOf(name, earlier))
	}
	return mark, nil
}

// answerAgain answers the repeat of a write that took effect at a position.
func (fe *Frontend) answerAgain(w http.ResponseWriter, r *http.Request, mark *object.WriteMark, position object.Version) error {
	rec, isKnown := fe.cfg.Catalog.At(mark.Name, position)
	isPut := r.Method == http.MethodPut
	switch {
	case isKnown && (rec.Deleted == isPut || isPut && r.ContentLength >= 0 && r.ContentLength != rec.Size):
		return object.Refuse(object.KeyReused, "another write of %s has had this %s, so this one had no effect", mark.Name, headerWriteID)
	case !isKnown && isPut:
		return object.Refuse(object.NotNow, "an earlier try of this write made version %d of %s, which has been erased since", position, mark.Name)
	case isPut && fe.isWithheld(r.Context(), position):
		return api.ErrWithheld(position)
	case !isKnown && mark.Erased == 0:
		rec = object.Record{Name: mark.Name, Version: position, Deleted: true}
	}
	fe.answerWrite(w, r, mark.Name, rec, false)
	reply.Linger(w, r, object.Refuse(object.NotNow, "the body of a repeat is not needed"))
	return nil
}

// isWithheld reports whether no trusted box has a version, or can get it. The first try sees to that only after its commit, and may not have.
func (fe *Frontend) isWithheld(ctx context.Context, version object.Version) bool {
	return fe.cfg.TrustedHolders != nil && fe.cfg.TrustedHolders.Withheld(ctx, []object.Version{version})[version]
}
