package web

import (
	"context"
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// write serves PUT and DELETE. It refuses all that it can before the body is touched,
// so a client that sent "Expect: 100-continue" uploads nothing in vain.
func (fe *Frontend) write(w http.ResponseWriter, r *http.Request, path string, mark *object.WriteMark, staged bool) error {
	ctx, grant, err := fe.authenticateWriter(r)
	if err != nil {
		return err
	}
	at := fe.resolveAs(resolve.Literal, r.Host, path)
	ctx = caller.Marked(caller.Via(ctx, at.Route()), mark)
	name, err := object.ParseName(string(at.Target.Name))
	if err != nil {
		return err
	}
	if err := grant.MayPublish(name.Bucket()); err != nil {
		return err
	}
	if err := fe.refuseOrder(r, grant, name); err != nil {
		return err
	}
	version, err := queryVersion(r.URL.RawQuery)
	if err != nil {
		return err
	}
	condition, err := fe.condition(r, name)
	if err != nil {
		return err
	}

	await := func() error { return nil }
	var patience time.Duration
	if !staged && version == 0 { // staging changes no name, and a release names its version
		turn := fe.cfg.Writes.Join(r.Context(), name)
		defer turn.Done()
		condition.Sender = turn
		await = turn.Await
		patience = turn.Patience()
	}
	permit := func(pass *intake.Pass) error {
		if patience > 0 {
			pass.Shrink()
		}
		if err := await(); err != nil {
			return err
		}
		fe.cfg.Catalog.Fresh(ctx)
		if api.BucketAtHost(fe.cfg.Catalog, r.Host) != at.Host.Bucket {
			return object.ErrRouteChanged
		}
		return fe.cfg.Keyring.Recheck(grant)
	}

	if err := checkWrite(r, version, condition, staged); err != nil {
		return err
	}
	var slot object.Slot
	if staged {
		slot, err = fe.slotFor(ctx, r, name)
		if err != nil {
			return err
		}
	}
	began := time.Now()
	var rec object.Record
	if r.Method == http.MethodPut {
		rec, err = fe.publish(ctx, w, r, grant, api.Upload{Name: name, Condition: condition, Staged: staged, Slot: slot, Patience: patience}, permit)
	} else {
		rec, err = fe.remove(ctx, w, r, grant, removal{name: name, version: version, condition: condition, permit: permit})
	}
	fe.cfg.Tally.Write(err, time.Since(began))
	if err != nil {
		return err
	}
	fe.answerWrite(w, r, name, rec, staged)
	return nil
}

// answerWrite answers a write that has taken effect. rec is zero if that made no version.
func (fe *Frontend) answerWrite(w http.ResponseWriter, r *http.Request, name object.Name, rec object.Record, staged bool) {
	if rec.Version != 0 {
		if !staged {
			fe.noteWrite(w, r, name, rec.Version)
		}
		w.Header().Set(reply.HeaderVersion, reply.Decimal(rec.Version))
	}
	if r.Method == http.MethodDelete {
		w.Header().Set(headerPosition, reply.Decimal(fe.cfg.Catalog.Position())) // a release may have no other mark of a box
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Etag", tagOf(fe.cfg.Network, &rec).String())
	reply.JSON(w, http.StatusCreated, fe.entryOf(rec))
}

// authenticateWriter gives the context under which a request's changes are made. That does not end, since a client may send a whole request, and leave.
func (fe *Frontend) authenticateWriter(r *http.Request) (context.Context, access.Grant, error) {
	grant, err := fe.authenticate(r)
	if err != nil {
		return nil, grant, err
	}
	return context.WithoutCancel(api.OnBehalf(r.Context(), fe.cfg.Keyring, grant)), grant, nil
}

// checkWrite refuses a write whose method, version and condition don't go together.
func checkWrite(r *http.Request, version object.Version, condition object.Condition, staged bool) error {
	isPut := r.Method == http.MethodPut
	isConditional := condition.Absent || condition.Present
	switch {
	case isPut && version != 0:
		return object.Refuse(object.Malformed, "a version never changes; PUT without ?version= to publish a new one")
	case staged && isConditional:
		return object.Refuse(object.Malformed, "staging changes no name, and takes no If-Match or If-None-Match")
	case !isPut && version == 0 && r.URL.RawQuery != "":
		return object.Refuse(object.Malformed, "DELETE takes no parameter but ?version=N")
	case !isPut && version != 0 && isConditional:
		return object.Refuse(object.Malformed, "a release names its version, and takes no If-Match or If-None-Match")
	}
	return nil
}

// A removal deletes a name or, if version is set, releases that version.
type removal struct {
	name      object.Name
	version   object.Version
	condition object.Condition
	permit    func(*intake.Pass) error
}

func (fe *Frontend) remove(ctx context.Context, w http.ResponseWriter, r *http.Request, grant access.Grant, order removal) (object.Record, error) {
	pass, err := fe.admit(w, r, grant, intake.Upload{})
	if err != nil {
		return object.Record{}, err
	}
	defer pass.Leave()
	if err := order.permit(pass); err != nil {
		return object.Record{}, err
	}
	if order.version == 0 {
		return fe.cfg.Publisher.Delete(ctx, order.name, order.condition)
	}
	return fe.cfg.Publisher.Erase(ctx, order.name, order.version)
}

func (fe *Frontend) publish(ctx context.Context, w http.ResponseWriter, r *http.Request, grant access.Grant, u api.Upload, permit func(*intake.Pass) error) (_ object.Record, err error) {
	if r.ContentLength > object.MaxVersionBytes {
		return object.Record{}, reply.TooLarge()
	}
	if first(r.Header, "Content-Range") != "" {
		return object.Record{}, object.Refuse(object.Malformed, "a version is published whole; drop Content-Range")
	}
	u.ContentType, u.Meta, err = reply.Meta(r.Header)
	if err != nil {
		return object.Record{}, err
	}
	pass, err := fe.admit(w, r, grant, intake.Upload{Bucket: u.Name.Bucket()})
	if err != nil {
		return object.Record{}, err
	}
	defer pass.Leave()
	u.Permit = func() error { return permit(pass) }
	u.Size = r.ContentLength
	u.Waited = pass.Waited()
	u.Body = pass.Body(reply.Upload(w, r, object.MaxVersionBytes))
	if turn, hasTurn := u.Condition.Sender.(*writes.Turn); hasTurn {
		u.Body = turn.Watch(u.Body)
	}
	return fe.cfg.Publisher.Publish(ctx, u)
}

// maxConditionTags bounds a condition, which travels to the ledger.
const maxConditionTags = 32

// condition translates a write's If-Match and If-None-Match for the ledger to test.
func (fe *Frontend) condition(r *http.Request, name object.Name) (c object.Condition, err error) {
	for header := range r.Header {
		testable := (header == "If-Match" || header == "If-None-Match") && list(r.Header, header) != ""
		if strings.HasPrefix(header, "If-") && !testable {
			return c, object.Refuse(object.Malformed, "%s can't be tested here; a write takes If-Match with an ETag, or If-None-Match: *", header)
		}
	}
	switch list(r.Header, "If-None-Match") {
	case "":
	case "*":
		c.Absent = true
	default:
		return c, object.Refuse(object.Malformed, "on a write, If-None-Match can only be *")
	}
	ifMatch := list(r.Header, "If-Match")
	c.Present = ifMatch != ""
	if !c.Present || ifMatch == "*" {
		return c, nil
	}
	for t := range tags(fe.cfg.Network, ifMatch) {
		// The ledger tests only the number. A version that this box hasn't heard of is left to it.
		// Any variant's tag names the version, at any host name.
		rec, known := fe.cfg.Catalog.At(name, t.version)
		isOfOtherBytes := known && (t.root != tagOf(fe.cfg.Network, &rec).root || t.ofFallback)
		if t.version != 0 && !t.weak && !isOfOtherBytes {
			c.OneOf = append(c.OneOf, t.version)
		}
	}
	switch {
	case len(c.OneOf) == 0:
		return c, object.Refuse(object.ConditionFailed, "If-Match names no version; send the ETag of a read, quotes included")
	case len(c.OneOf) > maxConditionTags:
		return c, object.Refuse(object.Malformed, "If-Match may list at most %d ETags", maxConditionTags)
	}
	return c, nil
}
