package s3

import (
	"cmp"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/splice"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// justPublished is how long a version takes to be visible everywhere.
const justPublished = 10 * time.Second

func (c *call) getObject() (err error) {
	began := time.Now()
	head := c.r.Method == http.MethodHead
	q := api.Query{Name: c.name, Peek: head}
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
	// Stock tools ask for the size, and then for ranges, many with no If-Match. One that revalidates has a whole version already.
	revalidates := c.r.Header.Get("If-None-Match") != "" || c.r.Header.Get("If-Modified-Since") != ""
	q.OnePartOfMany = !revalidates && (head || c.r.Header.Get("Range") != "")
	reply.Speculative(c.w, &q, c.Catalog.Position())
	answer, err := c.openAtHost(q)
	if err == nil && !revalidates && q.Version == 0 {
		err = c.refuseSplice(&answer)
		if err != nil && answer.Rest != nil {
			answer.Rest.Close()
		}
	}
	if !head {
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
		return errPrecondition()
	case http.StatusRequestedRangeNotSatisfiable:
		c.w.Header().Set("Content-Range", byterange.ContentRange(span, rec.Size))
		return object.Refuse(object.Unsatisfiable, "the range is malformed, or outside the object's %d bytes", rec.Size)
	}
	if q.Version == 0 {
		c.noteShown(&answer)
	}
	c.describe(&answer, status, span)
	if answer.Private {
		delete(c.w.Header(), "cache-control")
		c.w.Header().Set("Cache-Control", private.CacheControl)
	} else if len(c.Catalog.Bucket(c.bucket).CORS) == 0 {
		reply.AllowAnyOrigin(c.w.Header().Set) // a cache may give this answer to a page, whoever asked first
	}
	if len(c.Catalog.Bucket(c.bucket).CORS) > 0 && c.w.Header().Get("Access-Control-Allow-Origin") == "" {
		reply.WithdrawCORS(c.w.Header().Set, status)
	}
	if !head && q.Version == 0 {
		c.splices.Watch(c.reader(), &answer)
	}
	c.w.WriteHeader(status)
	reply.Body(c.w, &answer)
	return nil
}

// refuseSplice refuses an answer that its client would join to bytes of another version.
func (c *call) refuseSplice(answer *api.Answer) error {
	h := c.r.Header
	switch {
	case c.r.Method == http.MethodHead:
		c.splices.Sized(c.reader(), answer)
	case h.Get("If-Match") == "" && h.Get("If-Range") == "":
		if size, ok := splice.SizeCutFor(h.Get("Range"), answer.Record.Size); ok && c.latelyHadSize(size) {
			return object.Refuse(object.ConditionFailed, "this range was cut for another version, of %d bytes; begin the download again, or if this is a new read send If-Match", size)
		}
		return c.splices.Admit(c.reader(), h.Get("Range"), answer)
	}
	return nil
}

// latelyHadSize reports whether a tool may have planned a download of the name by a size. Any box can tell, whichever gave it that.
func (c *call) latelyHadSize(size int64) bool {
	since := c.Catalog.Now().Add(-splice.ListingLife)
	rec, kept := c.Catalog.Newest(c.name)
	for range maxVersionsSearched {
		if !kept || rec.Size == size || published(&rec).Before(since) {
			break
		}
		rec, kept = c.Catalog.Before(c.name, rec.Version)
	}
	return kept && rec.Size == size
}

func (c *call) client() splice.Client {
	address, _, _ := net.SplitHostPort(c.r.RemoteAddr)
	return splice.Client{Address: address, Key: c.grant.ID}
}

func (c *call) reader() splice.Reader {
	return splice.Reader{Client: c.client(), Name: c.name, Agent: c.r.UserAgent()}
}

// openAtHost is open, but not for another bucket than the host name's: a browser sends a host's cookies to all of its ports.
func (c *call) openAtHost(q api.Query) (api.Answer, error) {
	foreign := api.ConfirmHost(c.ctx, c.Catalog, c.r.Host, c.bucket)
	if foreign != nil {
		return api.Answer{}, foreign
	}
	answer, err := c.open(q)
	foreign = api.ConfirmHost(c.ctx, c.Catalog, c.r.Host, c.bucket)
	if foreign == nil {
		return answer, err
	}
	if answer.Rest != nil {
		answer.Rest.Close()
	}
	return api.Answer{}, foreign
}

// open reads for a tool, which expects to read what it has just written. So it first requires
// a version that was just published, where the HTTP frontend might serve the old one for a moment.
func (c *call) open(q api.Query) (api.Answer, error) {
	q.Proof = api.Proof{RawQuery: c.r.URL.RawQuery, Authorization: c.bearer()}
	if c.grant.ID != "" {
		q.Proof.Grant = &c.grant
	}
	newest, _ := c.Catalog.Newest(q.Name)
	signedReadOfNewest := q.Version == 0 && c.grant.ID != ""
	if signedReadOfNewest && newest.Version > q.MinVersion && c.isJustPublished(&newest) {
		strict := q
		strict.MinVersion = newest.Version
		if answer, err := c.Reader.Open(c.ctx, strict); err == nil {
			return answer, nil
		}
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

func (c *call) isJustPublished(rec *object.Record) bool {
	return c.Catalog.Now().Sub(time.UnixMilli(rec.PublishedUnixMs)) < justPublished
}

// decide gives the status and the bytes to send for a version. The headers of
// a copy's source have the same names as a read's, but for a prefix.
func (c *call) decide(prefix string, rec *object.Record) (status int, span object.Span) {
	h := c.r.Header
	tag := etag(rec.MD5, rec.Parts)
	ifMatch := h.Get(prefix + "If-Match")
	ifNoneMatch := h.Get(prefix + "If-None-Match")
	ifRange := h.Get(prefix + "If-Range")
	unmodified, unmodifiedErr := http.ParseTime(h.Get(prefix + "If-Unmodified-Since"))
	modified, modifiedErr := http.ParseTime(h.Get(prefix + "If-Modified-Since"))
	// A date counts only where there is no ETag to test.
	changedSince := ifMatch == "" && unmodifiedErr == nil && c.datesOf(rec).changedSince(unmodified)
	unchangedSince := ifNoneMatch == "" && modifiedErr == nil && c.datesOf(rec).unchangedSince(modified)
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

func (c *call) describe(answer *api.Answer, status int, span object.Span) {
	h := c.w.Header()
	rec := &answer.Record
	h.Set("Etag", etag(rec.MD5, rec.Parts))
	h.Set("Last-Modified", modified(rec).Format(http.TimeFormat))
	h.Set(reply.HeaderSource, string(cmp.Or(answer.Source, api.FromBox)))
	h.Set("Cache-Control", reply.CacheControl(rec))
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
