package s3

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

func (c *call) getObject() (err error) {
	began := time.Now()
	head := c.r.Method == http.MethodHead
	q := api.Query{Name: c.name, Peek: head}
	q.WantsCheck = c.isPublishersRead() || reply.WantsCheck(strings.Join(c.r.Header.Values("Cache-Control"), ","))
	q.Version, err = parseVersionID(c.query.Get("versionId"))
	if err != nil {
		return err
	}
	q.MinVersion, err = reply.MinVersion(c.r.Header.Get(reply.HeaderMinVersion))
	if err != nil {
		return err
	}
	if q.Version != 0 && q.Version < q.MinVersion {
		return fault.Bad("InvalidArgument", "versionId is below %s", reply.HeaderMinVersion)
	}
	if c.query.Has("partNumber") && c.r.Header.Get("Range") != "" {
		return fault.Bad("InvalidRequest", "send either partNumber or Range")
	}
	for parameter := range c.query {
		// Anyone else could have a browser run an object as a page.
		if strings.HasPrefix(parameter, "response-") && c.grant.MayPublish(c.bucket) != nil {
			return fault.Bad("InvalidRequest", "%s needs the signature of one of the bucket's publishers, and a trusted box to check it", parameter)
		}
	}
	q.Span = func(rec object.Record) object.Span {
		_, span := c.decide("", &rec)
		return span
	}
	c.boundDownload(&q)
	reply.Speculative(c.w, &q, c.Catalog.Position())
	answer, err := c.openForClient(q)
	if !head && api.AsOutdated(err) == nil {
		c.Tally.Read(&answer, err, time.Since(began))
	}
	if err != nil {
		if deletion := object.AsRefusal(err).Version; deletion != 0 {
			c.tellVersion(deletion)
			c.w.Header().Set("X-Amz-Delete-Marker", "true")
		}
		if object.AsRefusal(err).Stale {
			c.w.Header().Set(reply.HeaderStale, "1")
		}
		return err
	}
	rec := &answer.Record
	c.tellVersion(rec.Version)
	if answer.Stale {
		c.w.Header().Set(reply.HeaderStale, "1") // on a refusal too
	}
	status, span := c.decide("", rec)
	switch status {
	case http.StatusPreconditionFailed:
		if answer.Stale && c.r.Header.Get("If-Match") != "" && c.pinsNewest() {
			return object.Refuse(object.NotNow, "the version of %s that If-Match names is out of this box's reach; try again, or try another box", c.name)
		}
		return errPrecondition()
	case http.StatusRequestedRangeNotSatisfiable:
		c.w.Header().Set("Content-Range", byterange.ContentRange(span, rec.Size))
		return object.Refuse(object.Unsatisfiable, "the range is malformed, or outside the object's %d bytes", rec.Size)
	}
	c.describe(&answer, status, span)
	if answer.Private {
		delete(c.w.Header(), "cache-control")
		c.w.Header().Set("Cache-Control", c.privateCacheControl(rec))
	} else if len(c.resolved.Settings.CORS) == 0 {
		reply.AllowAnyOrigin(c.w.Header().Set) // a cache may give this answer to a page, whoever asked first
	}
	if len(c.resolved.Settings.CORS) > 0 && c.w.Header().Get("Access-Control-Allow-Origin") == "" {
		reply.WithdrawCORS(c.w.Header().Set, status)
	}
	c.w.WriteHeader(status)
	reply.Body(c.w, &answer)
	return nil
}

// isPublishersRead reports whether a tool that could change the bucket is reading it. It may act on the answer, and heeds no mark of staleness.
func (c *call) isPublishersRead() bool {
	return c.signedInHeader && c.Keyring.MightPublish(c.accessKey, c.bucket)
}

// openForClient is open, but not for another bucket than the host name's: a browser sends a host's cookies to all of its ports.
func (c *call) openForClient(q api.Query) (answer api.Answer, err error) {
	q.Host = c.resolved.Host.Host
	q.IsResolved = true
	q.Excerpt = c.excerpt
	if c.excerpt != nil {
		q.Spent = time.Since(c.began)
	}
	if c.resolved.IsForeign {
		return answer, api.RefuseForeign(c.ctx, c.Reader, c.Catalog, &q, c.bucket)
	}
	if q.Version == 0 && c.isPublishersRead() {
		answer, err = c.openCurrent(q)
	} else {
		answer, err = c.open(q)
	}
	refusal := c.checkResolved(answer.Record.Version)
	if refusal == nil && err == nil {
		refusal = cmp.Or(c.refuseUnpinnedRange(&answer), c.followDownload(&answer))
	}
	if refusal != nil {
		return discard(answer, refusal)
	}
	return answer, err
}

// openCurrent gives nothing older than what was acknowledged before the call.
func (c *call) openCurrent(q api.Query) (answer api.Answer, err error) {
	q.MinPosition, err = api.Confirm(c.ctx, c.Catalog)
	if err == nil && c.grant.ID != "" {
		err = c.Keyring.Recheck(c.grant) // the box may have caught up since it took the key
	}
	if err != nil {
		return answer, err
	}
	answer, err = c.open(q)
	if err == nil && answer.Stale && answer.Record.Origin != nil {
		return discard(answer, object.Refuse(object.NotNow, "this box can't check %s with its origin; try again", q.Name))
	}
	return answer, err
}

// discard refuses a read that has been opened.
func discard(answer api.Answer, refusal error) (api.Answer, error) {
	if answer.Rest != nil {
		answer.Rest.Close()
	}
	return api.Answer{}, refusal
}

// open reads with the request's proof, and refuses in S3's words.
func (c *call) open(q api.Query) (api.Answer, error) {
	q.Proof = api.Proof{RawQuery: c.r.URL.RawQuery, Authorization: c.bearer()}
	if c.grant.ID != "" {
		q.Proof.Grant = &c.grant
	}
	answer, err := c.Reader.Open(c.ctx, q)
	if err != nil && object.AsRefusal(err).Reason == object.Unauthenticated {
		return answer, fault.Denied("AccessDenied", "%v (only trusted boxes can check S3 keys)", err)
	}
	if err != nil && object.AsRefusal(err).Reason == object.NotFound && object.AsRefusal(err).Version == 0 {
		if q.Version != 0 {
			err = fault.New(http.StatusNotFound, "NoSuchVersion", "%v", err)
		} else if !c.bucketExists(q.Name.Bucket()) {
			err = errNoBucket(q.Name.Bucket())
		}
	}
	return answer, err
}

// decide gives the status and the bytes to send for a version. The headers of
// a copy's source have the same names as a read's, but for a prefix.
func (c *call) decide(prefix string, rec *object.Record) (status int, span object.Span) {
	h := c.r.Header
	tag := etag(rec.MD5, rec.Parts)
	ifMatch := h.Get(prefix + "If-Match")
	ifNoneMatch := h.Get(prefix + "If-None-Match")
	ifRange := h.Get(prefix + "If-Range")
	unmodified, hasUnmodified := parseDate(h.Get(prefix + "If-Unmodified-Since"))
	modified, hasModified := parseDate(h.Get(prefix + "If-Modified-Since"))
	// A date counts only where there is no ETag to test.
	changedSince := ifMatch == "" && hasUnmodified && !c.unchangedSince(rec, unmodified)
	unchangedSince := ifNoneMatch == "" && hasModified && c.unchangedSince(rec, modified)
	switch {
	case ifMatch != "" && !listsETag(ifMatch, tag), changedSince:
		return http.StatusPreconditionFailed, span
	case listsETag(strings.ReplaceAll(ifNoneMatch, "W/", ""), tag), unchangedSince:
		return http.StatusNotModified, span
	case ifRange != "" && ifRange != tag:
		return http.StatusOK, object.Span{Length: rec.Size}
	}
	span, outcome := byterange.Select(h.Get(prefix+"Range"), rec.Size)
	return outcome.Status(), span
}

// parseDate spares a header that is absent, as nearly all are, the three errors that http.ParseTime would build.
func parseDate(header string) (date time.Time, ok bool) {
	if header == "" {
		return date, false
	}
	date, err := http.ParseTime(header)
	return date, err == nil
}

func (c *call) describe(answer *api.Answer, status int, span object.Span) {
	h := c.w.Header()
	rec := &answer.Record
	h.Set("Etag", etag(rec.MD5, rec.Parts))
	h.Set("Last-Modified", modified(rec).Format(http.TimeFormat))
	h.Set(reply.HeaderSource, string(cmp.Or(answer.Source, api.FromBox)))
	h.Set("Cache-Control", reply.CacheControl(rec))
	if answer.Age >= time.Second {
		h.Set("Age", strconv.FormatInt(int64(answer.Age/time.Second), 10))
	}
	if status == http.StatusNotModified {
		return
	}
	h.Set("Accept-Ranges", "bytes")
	h.Set("Content-Type", rec.Type())
	h.Set("Content-Length", strconv.FormatInt(span.Length, 10))
	if status == http.StatusPartialContent {
		h.Set("Content-Range", byterange.ContentRange(span, rec.Size))
	}
	for name, value := range rec.Meta {
		// Every bucket shares this host name, which Strict-Transport-Security would bind.
		if name != object.MetaCacheControl && name != object.MetaHSTS {
			h[name] = []string{value} // in lower case: some tools keep the case of their metadata's names
		}
	}
	if c.grant.MayPublish(c.bucket) == nil {
		if tags := decodeTags(c.tagsOf(rec)); len(tags) > 0 {
			h.Set("X-Amz-Tagging-Count", strconv.Itoa(len(tags)))
		}
		for parameter := range c.query {
			if name, ok := strings.CutPrefix(parameter, "response-"); ok {
				delete(h, name)
				h.Set(name, c.query.Get(parameter))
			}
		}
	}
}

func errPrecondition() error {
	return object.Refuse(object.ConditionFailed, "a condition in the request did not hold")
}
