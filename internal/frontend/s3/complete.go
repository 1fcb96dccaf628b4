package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
	"harborline.example/tidewater/internal/object"
)

// maxVersionsSearched is far more than a name gains while a tool retries.
const maxVersionsSearched = 256

// A namedPart is a part as CompleteMultipartUpload names it.
type namedPart struct {
	PartNumber int
	ETag       string
	// Checksums are elements such as ChecksumCRC32.
	Checksums []struct {
		XMLName xml.Name
		Value   string `xml:",chardata"`
	} `xml:",any"`
}

// matches reports whether the stored part has the ETag, and every checksum, that the client says.
func (n namedPart) matches(part parts.Part) bool {
	for _, sum := range n.Checksums {
		same := strings.EqualFold(sum.XMLName.Local, "Checksum"+part.Checksum.Algorithm) && sum.Value == part.Checksum.Value
		if sum.Value != "" && !same {
			return false
		}
	}
	return listsETag(n.ETag, etag(part.MD5, 0))
}

func (c *call) completeUpload() error {
	// Here a checksum header describes the finished object, and not the request's body.
	checksum, err := payload.ChecksumOf(c.r.Header)
	if err != nil {
		return err
	}
	c.r.Header.Del(checksum.Header())
	var order struct{ Part []namedPart }
	if err := c.receive(&order); err != nil {
		return err
	}
	id := c.query.Get("uploadId")
	c.Parts.AwaitFinish(c.r.Context(), id)
	var rec object.Record
	var done bool
	err = c.Parts.Finish(c.name, id, func(plan *parts.Plan, stored map[int]parts.Part) error {
		if err := c.dispelDoubt(plan); err != nil {
			return err
		}
		if c.Keyring.HasEnded(plan.Token) { // whose headers the version would have
			return fault.New(http.StatusNotFound, "NoSuchUpload", "the key that began this upload has ended, and the upload with it; start it again")
		}
		chosen, err := chooseParts(order.Part, stored)
		if err != nil {
			return err
		}
		plan.FullChecksum = plan.FullChecksum || c.r.Header.Get("X-Amz-Checksum-Type") == "FULL_OBJECT"
		since := c.Catalog.Position()
		rec, err = c.publishParts(*plan, chosen, checksum)
		if unanswered, ok := errors.AsType[*api.Unanswered](err); ok {
			plan.Doubt = &parts.Doubt{Since: since, Settle: unanswered.Settle}
		}
		return err
	})
	// An earlier try would also have taken the parts or spoilt the condition. This box may have yet to hear of it, or be one of
	// too few that have. A write sees to both.
	if err != nil && (fault.Of(err).Status == http.StatusNotFound || fault.Of(err).Status == http.StatusPreconditionFailed) {
		if err := c.catchUp(); err != nil {
			return err
		}
		rec, done = c.completed(id, order.Part)
	}
	if done && c.TrustedHolders != nil && c.TrustedHolders.Withheld(c.ctx, []object.Version{rec.Version})[rec.Version] {
		return api.ErrWithheld(rec.Version)
	}
	if done {
		c.Parts.Abort(c.name, id) // they are still here if the first try could not tell that it had succeeded
		c.tellVersion(rec.Version)
	} else if err != nil {
		return err
	}
	return c.send("CompleteMultipartUploadResult", struct{ Location, Bucket, Key, ETag string }{
		Location: "/" + sigv4.Escape(string(c.name), "/"),
		Bucket:   c.bucket,
		Key:      c.name.Key(),
		ETag:     etag(rec.MD5, rec.Parts),
	})
}

// dispelDoubt returns nil if no earlier try has published the upload, or ever will. Only this box has the
// parts, and it makes one try at a time, so an upload is published once at most.
func (c *call) dispelDoubt(plan *parts.Plan) error {
	if plan.Doubt == nil {
		return nil
	}
	if err := c.settle(plan.Doubt); err != nil {
		return err
	}
	if c.mayHaveMade(plan.ID, plan.Doubt.Since) {
		return fault.New(http.StatusNotFound, "NoSuchUpload", "an earlier try may have completed this upload, so it is not published again; see the key's versions")
	}
	plan.Doubt = nil
	return nil
}

func (c *call) settle(doubt *parts.Doubt) error {
	if doubt.Settle == nil {
		return c.catchUp()
	}
	return doubt.Settle(c.ctx)
}

// mayHaveMade reports whether an upload may have been published after a position. If the ledger doesn't remember, as during an upgrade,
// that is whether any of the name's versions since then is the upload's, or has been erased and so might have been.
func (c *call) mayHaveMade(id string, since object.Version) bool {
	was, isKnown := c.Catalog.WasCompleted(c.name, id, since)
	if isKnown {
		return was
	}
	rec, _ := c.Catalog.Newest(c.name)
	for range maxVersionsSearched {
		if rec.Multipart == id {
			return true
		}
		if rec.Previous <= since {
			return false
		}
		var kept bool
		rec, kept = c.Catalog.At(c.name, rec.Previous)
		if !kept {
			break
		}
	}
	return true
}

// completed finds the version that an upload has already made of these parts. It asks the
// ledger, and not the store, so the answer outlives a restart and is the same at every box.
func (c *call) completed(id string, named []namedPart) (object.Record, bool) {
	md5s := md5.New()
	for _, n := range named {
		sum, _ := hex.DecodeString(strings.Trim(n.ETag, `"`))
		md5s.Write(sum)
	}
	rec, ok := c.Catalog.Newest(c.name)
	for range maxVersionsSearched {
		if !ok {
			break
		}
		if id != "" && rec.Multipart == id {
			return rec, rec.MD5 == [md5.Size]byte(md5s.Sum(nil))
		}
		rec, ok = c.Catalog.Before(c.name, rec.Version)
	}
	return rec, false
}

func chooseParts(named []namedPart, stored map[int]parts.Part) (chosen []parts.Part, err error) {
	if len(named) == 0 {
		return nil, fault.Bad("MalformedXML", "an upload needs at least one part")
	}
	for i, n := range named {
		if i > 0 && n.PartNumber <= named[i-1].PartNumber {
			return nil, fault.Bad("InvalidPartOrder", "parts must be listed in rising order")
		}
		part, ok := stored[n.PartNumber]
		if !ok || !n.matches(part) {
			return nil, fault.Bad("InvalidPart", "there is no part %d with that ETag and checksum", n.PartNumber)
		}
		chosen = append(chosen, part)
	}
	return chosen, nil
}

// sourcesOf gives the version of each name that parts were copied from. A tool copies a large
// object a range at a time, so parts of two versions would make an object that nobody wrote.
func sourcesOf(chosen []parts.Part) (map[object.Name]object.Version, error) {
	sources := map[object.Name]object.Version{}
	for _, part := range chosen {
		from := part.Source
		if earlier, seen := sources[from.Name]; seen && earlier != from.Version {
			return nil, fault.Bad("InvalidPart", "%s was written while its parts were being copied, so they are of two versions; copy it again", from.Name)
		}
		sources[from.Name] = from.Version
	}
	return sources, nil
}

// dateOfSources is the latest date of the versions that the parts were copied from, or zero unless they all were.
func dateOfSources(chosen []parts.Part) (unixMs int64) {
	for _, part := range chosen {
		if part.Source.DateUnixMs == 0 {
			return 0
		}
		unixMs = max(unixMs, part.Source.DateUnixMs)
	}
	return unixMs
}

// startCopied gives the source that the parts are the start of, and where in it they end. Both are zero if there is none.
func startCopied(chosen []parts.Part) (from parts.Source, end int64) {
	from = chosen[0].Source
	for _, part := range chosen {
		if part.Source.Name != from.Name || part.Source.Root != from.Root || part.Source.Offset != end {
			return parts.Source{}, 0
		}
		end += part.Size
	}
	return from, end
}

// refuseMiscut refuses parts that are the start of one source, and stop where an earlier version of it did. A tool cuts
// its ranges for the size that it was told, whenever and by whichever box, so it has left the end out and doesn't know.
func (c *call) refuseMiscut(chosen []parts.Part) error {
	from, end := startCopied(chosen)
	if from.Name != "" && end < from.Size && c.mayHaveHadSize(from.Name, from.Previous, end) {
		return object.Refuse(object.ConditionFailed, "the parts leave out the end of %s, which may have grown since they were cut; copy it again, or name its versionId", from.Name)
	}
	return nil
}

// mayHaveHadSize reports whether a version or any before it is of a size, or has been erased and so might have been.
func (c *call) mayHaveHadSize(name object.Name, version object.Version, size int64) bool {
	for range maxVersionsSearched {
		if version == 0 {
			return c.Catalog.ForgottenSize(name) >= size // a name that is forgotten, as when it makes way, begins again with no link to its past
		}
		rec, kept := c.Catalog.At(name, version)
		if !kept || rec.Size == size {
			return true
		}
		version = rec.Previous
	}
	return true
}

func (c *call) publishParts(plan parts.Plan, chosen []parts.Part, checksum payload.Checksum) (object.Record, error) {
	sources, err := sourcesOf(chosen)
	if err != nil {
		return object.Record{}, err
	}
	if err := c.refuseMiscut(chosen); err != nil {
		return object.Record{}, err
	}
	upload := api.Upload{ContentType: plan.ContentType, Meta: plan.Meta, Tags: plan.Tags, Multipart: plan.ID, Parts: len(chosen)}
	upload.BeganUnixMs = cmp.Or(dateOfSources(chosen), c.unixMsAt(plan.Began))
	if dateOfSources(chosen) != 0 {
		upload.Copied = &object.Source{Name: chosen[0].Source.Name, Version: chosen[0].Source.Version}
	}
	if version, ontoItself := sources[c.name]; ontoItself {
		upload.Condition.OneOf = []object.Version{version} // or it would undo a write that came meanwhile
	}
	if from, end := startCopied(chosen); end == from.Size {
		upload.KnownRoot = from.Root
	}
	md5s := md5.New()
	for _, part := range chosen {
		upload.Size += part.Size
		upload.Unvetted = upload.Unvetted || part.Source.IsUnvetted
		md5s.Write(part.MD5[:])
	}
	md5s.Sum(upload.PartsMD5[:0])
	if size := c.r.Header.Get("X-Amz-Mp-Object-Size"); size != "" && size != strconv.FormatInt(upload.Size, 10) {
		return object.Record{}, fault.Bad("InvalidRequest", "the parts have %d bytes, not %s", upload.Size, size)
	}

	full := http.Header{}
	if checksum.Algorithm != "" && plan.FullChecksum {
		full.Set(checksum.Header(), checksum.Value)
	} else if checksum.Algorithm != "" {
		if err := verifyComposite(checksum, chosen); err != nil {
			return object.Record{}, err
		}
		checksum = payload.Checksum{}
	}
	if upload.Size > c.Parts.FileBytes() {
		return c.publishLarge(upload, chosen, checksum)
	}
	joined := parts.Join(chosen)
	defer joined.Close()
	body, err := payload.Open(full, joined, upload.Size, sigv4.UnsignedPayload, nil)
	if err != nil {
		return object.Record{}, err
	}
	return c.publishBody(upload, body)
}

// verifyComposite checks a checksum of the parts' checksums, which may end in "-COUNT".
func verifyComposite(checksum payload.Checksum, chosen []parts.Part) error {
	h, err := checksum.NewHash()
	if err != nil {
		return err
	}
	for _, part := range chosen {
		sum, _ := base64.StdEncoding.DecodeString(part.Checksum.Value)
		h.Write(sum)
	}
	checksum.Value, _, _ = strings.Cut(checksum.Value, "-")
	return checksum.Verify(h)
}
