package s3

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"iter"
	"strings"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// walkRecords is how many records are taken from the catalogue at a time. It is
// small because a listing by folder throws away the rest of a batch at each folder.
const walkRecords = 64

// pastAll sorts after every name that begins with prefix: no UTF-8 has this byte.
func pastAll(prefix string) string { return prefix + "\xff" }

// walk yields, in order, the bucket's keys that have the prefix and sort after after, each with its
// newest record. Keys that go on to the delimiter are yielded once, up to there, with a nil record.
func (c *call) walk(bucket, prefix, delimiter, after string, withDeleted bool) iter.Seq2[string, *object.Record] {
	return func(yield func(string, *object.Record) bool) {
		from := bucket + "/" + after
		for {
			batch := c.Catalog.List(bucket+"/"+prefix, from, walkRecords)
			if len(batch) == 0 {
				return
			}
			for i := range batch {
				rec := &batch[i]
				key := batch[i].Name.Key()
				if string(rec.Name) <= from {
					continue // inside the folder just yielded
				}
				from = string(rec.Name)
				if rec.Deleted && !withDeleted {
					continue
				}
				if folder, isFolder := folderOf(key, prefix, delimiter); isFolder {
					key = folder
					rec = nil
					from = pastAll(bucket + "/" + key)
				}
				if key > after && !yield(key, rec) {
					return
				}
			}
		}
	}
}

// folderOf cuts a key after the first delimiter that follows its prefix, if there is one.
func folderOf(key, prefix, delimiter string) (_ string, isFolder bool) {
	at := strings.Index(key[len(prefix):], delimiter)
	if delimiter == "" || at < 0 {
		return key, false
	}
	return key[:len(prefix)+at+len(delimiter)], true
}

// A listing is what the answers to all three kinds of listing share.
type listing struct {
	Name           string
	Prefix         string
	Delimiter      string `xml:",omitempty"`
	EncodingType   string `xml:",omitempty"`
	MaxKeys        int
	IsTruncated    bool
	Entries        []listed
	CommonPrefixes []struct{ Prefix string }

	owner *owner // for each entry, if it is wanted
}

// A listed is an object, a version or a deletion.
type listed struct {
	XMLName      xml.Name
	Key          string
	VersionID    string `xml:"VersionId,omitempty"`
	IsLatest     *bool
	LastModified string
	ETag         string `xml:",omitempty"`
	Size         *int64
	StorageClass string `xml:",omitempty"`
	Owner        *owner
}

func (c *call) newListing() (l listing, err error) {
	l = listing{
		Name:         c.bucket,
		Prefix:       c.echo(c.query.Get("prefix")),
		Delimiter:    c.echo(c.query.Get("delimiter")),
		EncodingType: c.query.Get("encoding-type"),
	}
	if l.EncodingType != "" && l.EncodingType != "url" {
		return l, fault.Bad("InvalidArgument", "encoding-type can only be url")
	}
	l.MaxKeys, err = c.pageSize("max-keys")
	if err != nil {
		return l, err
	}
	if c.query.Get("list-type") != "2" || strings.EqualFold(c.query.Get("fetch-owner"), "true") {
		l.owner = &owner{ownerID}
	}
	return l, nil
}

func (l *listing) count() int { return len(l.Entries) + len(l.CommonPrefixes) }

// add takes a folder, for a nil record, or an entry. It reports whether the page had room.
func (l *listing) add(element, encodedKey string, rec *object.Record) bool {
	switch {
	case l.count() == l.MaxKeys:
		l.IsTruncated = l.MaxKeys > 0
		return false
	case rec == nil:
		l.CommonPrefixes = append(l.CommonPrefixes, struct{ Prefix string }{encodedKey})
	case rec.Deleted:
		l.Entries = append(l.Entries, listed{
			XMLName:      xml.Name{Local: "DeleteMarker"},
			Key:          encodedKey,
			LastModified: stamp(modified(rec)),
			Owner:        l.owner,
		})
	default:
		l.Entries = append(l.Entries, listed{
			XMLName:      xml.Name{Local: element},
			Key:          encodedKey,
			LastModified: stamp(modified(rec)),
			ETag:         etag(rec.MD5, rec.Parts),
			Size:         new(rec.Size),
			StorageClass: "STANDARD",
			Owner:        l.owner,
		})
	}
	return true
}

// encode gives a key as a listing is to show it. If it can't be shown, the listing will be refused.
func (c *call) encode(key string) string {
	shown := c.echo(key)
	if strings.ContainsAny(shown, beyondXML) {
		c.unlistable = object.Refuse(object.Malformed, "XML can't carry the key %+q; ask for the listing with encoding-type=url", key)
	}
	return shown
}

// echo is encode for what the request itself said, which names no object. A marker may end in U+FFFF, to skip a folder.
func (c *call) echo(text string) string {
	if c.query.Get("encoding-type") == "url" {
		return sigv4.Escape(text, "/")
	}
	return text
}

// listObjects answers both ListObjects and ListObjectsV2.
func (c *call) listObjects() error {
	l, err := c.newListing()
	if err != nil {
		return err
	}
	token := c.query.Get("continuation-token")
	resume, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return fault.Bad("InvalidArgument", "the continuation token is not one of ours")
	}
	last := cmp.Or(string(resume), c.query.Get("start-after"), c.query.Get("marker"))
	for key, rec := range c.walk(c.bucket, c.query.Get("prefix"), c.query.Get("delimiter"), last, false) {
		if !l.add("Contents", c.encode(key), rec) {
			break
		}
		last = key
	}
	if !l.IsTruncated {
		last = ""
	}
	if c.query.Get("list-type") != "2" {
		return c.send("ListBucketResult", struct {
			listing
			Marker     string
			NextMarker string `xml:",omitempty"`
		}{listing: l, Marker: c.echo(c.query.Get("marker")), NextMarker: c.encode(last)})
	}
	return c.send("ListBucketResult", struct {
		listing
		KeyCount                                             int
		StartAfter, ContinuationToken, NextContinuationToken string `xml:",omitempty"`
	}{
		listing:               l,
		KeyCount:              l.count(),
		StartAfter:            c.echo(c.query.Get("start-after")),
		ContinuationToken:     token,
		NextContinuationToken: base64.RawURLEncoding.EncodeToString([]byte(last)),
	})
}

func (c *call) listVersions() error {
	l, err := c.newListing()
	if err != nil {
		return err
	}
	keyMarker := c.query.Get("key-marker")
	versionMarker, err := parseVersionID(c.query.Get("version-id-marker"))
	if err != nil {
		return err
	}
	if versionMarker != 0 && keyMarker == "" {
		return fault.Bad("InvalidArgument", "version-id-marker needs a key-marker")
	}
	var lastKey, lastVersion string
	for key, rec := range c.walkVersions(keyMarker, versionMarker) {
		if !l.add("Version", c.encode(key), rec) {
			break
		}
		// Each key's first record was its newest as it was listed. That of the marker's key was on an earlier page.
		isLatest := key != lastKey && key != keyMarker
		lastKey = key
		lastVersion = ""
		if rec != nil {
			entry := &l.Entries[len(l.Entries)-1]
			entry.VersionID = reply.Decimal(rec.Version)
			entry.IsLatest = &isLatest
			lastVersion = entry.VersionID
		}
	}
	if !l.IsTruncated {
		lastKey = ""
		lastVersion = ""
	}
	return c.send("ListVersionsResult", struct {
		listing
		KeyMarker           string
		VersionIDMarker     string `xml:"VersionIdMarker"`
		NextKeyMarker       string `xml:",omitempty"`
		NextVersionIDMarker string `xml:"NextVersionIdMarker,omitempty"`
	}{
		listing:             l,
		KeyMarker:           c.echo(keyMarker),
		VersionIDMarker:     c.query.Get("version-id-marker"),
		NextKeyMarker:       c.encode(lastKey),
		NextVersionIDMarker: lastVersion,
	})
}

// walkVersions is walk, with every version of each key, newest first. It begins below a version of afterKey.
func (c *call) walkVersions(afterKey string, below object.Version) iter.Seq2[string, *object.Record] {
	prefix := c.query.Get("prefix")
	return func(yield func(string, *object.Record) bool) {
		older := func(name object.Name, below object.Version) bool {
			// A version is listed as its latest repeat, or a tool would erase it as an old one.
			first, _ := c.Catalog.At(name, below)
			isListed := map[object.Version]bool{c.originalOf(&first): true}
			for rec, ok := c.Catalog.Before(name, below); ok; rec, ok = c.Catalog.Before(name, rec.Version) {
				if isListed[c.originalOf(&rec)] {
					continue
				}
				isListed[c.originalOf(&rec)] = true
				if !yield(name.Key(), &rec) {
					return false
				}
			}
			return true
		}
		if below != 0 && strings.HasPrefix(afterKey, prefix) && !older(object.Name(c.bucket+"/"+afterKey), below) {
			return
		}
		for key, rec := range c.walk(c.bucket, prefix, c.query.Get("delimiter"), afterKey, true) {
			if !yield(key, rec) {
				return
			}
			if rec != nil && !older(rec.Name, rec.Version) {
				return
			}
		}
	}
}
