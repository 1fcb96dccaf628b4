package object

import (
	"reflect"
	"slices"
	"time"
)

// MaxTopicNames is twice what a path's pages, fallback, error page and aliases come to.
const MaxTopicNames = 32

// MaxEarlier records of a name are kept beside its newest, to fall back on.
const MaxEarlier = 3

// TokenPrefix begins the ledger's settings that hold tokens.
const TokenPrefix = "token/"

// ErrTooFarBehind refuses a read at a box that has been told of a change which bears on it, and has
// not got that in time.
var ErrTooFarBehind = Refuse(NotNow, "this box is too far behind to know the newest version; try again, or try another box")

// ErrSyncHangs refuses a read at a box whose catalogue is sound, and can't be added to. A trusted
// box's excerpt may yet answer it.
var ErrSyncHangs = Refuse(NotNow, "this box's disk is failing, so it can't tell which version is the newest; try another box")

// A Topic is all that one request looks up in a catalogue.
type Topic struct {
	// Host is empty if the request came by an address, or by no port.
	Host string `cbor:"1,keyasint,omitempty"`
	// Name is the one that is read. It is "BUCKET/" for a listing, and empty for a path that is no name.
	Name Name `cbor:"2,keyasint,omitempty"`
	// Version is set for a read of that name by number.
	Version Version `cbor:"3,keyasint,omitempty"`
	// Others are the names in the same bucket that the request has looked at too, in order.
	Others []Name `cbor:"4,keyasint,omitempty"`

	// No request sets these. IsForTerms asks for the terms that many topics share, and
	// ChangedAfter for the names that have changed since a position.
	IsForTerms   bool    `cbor:"5,keyasint,omitempty"`
	ChangedAfter Version `cbor:"6,keyasint,omitempty"`
	// PartsPage asks only for one page of the parts of the large version that Version names.
	PartsPage int `cbor:"7,keyasint,omitempty"`
}

// Names lists all of a topic's.
func (s Topic) Names() []Name { return append([]Name{s.Name}, s.Others...) }

// With adds those of some names that are in the topic's bucket.
func (s Topic) With(names ...Name) Topic {
	s.Others = slices.DeleteFunc(slices.Concat(s.Others, names), func(name Name) bool {
		return name == s.Name || name.Bucket() != s.Name.Bucket()
	})
	slices.Sort(s.Others)
	s.Others = slices.Compact(s.Others)
	return s
}

// Covers reports whether an excerpt about s has all that another topic looks up.
func (s Topic) Covers(other Topic) bool {
	if other.Host != s.Host || other.Version != 0 && (other.Version != s.Version || other.Name != s.Name) {
		return false
	}
	lacks := func(name Name) bool { return name != "" && name != s.Name && !slices.Contains(s.Others, name) }
	return !slices.ContainsFunc(other.Names(), lacks)
}

// Terms are the settings that bear on a Topic.
type Terms struct {
	// Owner is the bucket that has the host name. If there is none, HostFreed is since when.
	Owner     string  `cbor:"1,keyasint,omitempty"`
	HostFreed Version `cbor:"2,keyasint,omitempty"`
	// Buckets has the owner and the names' bucket.
	Buckets []BucketTerms `cbor:"3,keyasint,omitempty"`
	// Revoked lists, in order, the IDs of all revoked tokens. It is left out for a public read.
	Revoked []string `cbor:"4,keyasint,omitempty"`
}

// BucketTerms are one bucket's part of some Terms.
type BucketTerms struct {
	Name       string  `cbor:"1,keyasint"`
	Settings   Bucket  `cbor:"2,keyasint,omitzero"`
	RulesSince Version `cbor:"3,keyasint,omitempty"`
}

// ReadAlike reports whether two Terms of one topic give every read the same bytes and headers.
func (t Terms) ReadAlike(other Terms) bool {
	return t.Owner == other.Owner && slices.Equal(t.Revoked, other.Revoked) && slices.EqualFunc(t.Buckets, other.Buckets, BucketTerms.ReadsAlike)
}

// WithoutAccess leaves out who may read, and the headers that say so. Only a door goes by those.
func (t Terms) WithoutAccess() Terms {
	t.Revoked = nil
	t.Buckets = slices.Clone(t.Buckets)
	for i := range t.Buckets {
		settings := &t.Buckets[i].Settings
		settings.Private = false
		settings.CORS = nil
		settings.NoCookie = false
	}
	return t
}

// ReadsAlike is Terms.ReadAlike for one bucket.
func (b BucketTerms) ReadsAlike(other BucketTerms) bool {
	return reflect.DeepEqual(b.forReaders(), other.forReaders())
}

// forReaders leaves out what bears only on writes or on connections, and the positions of changes.
func (b BucketTerms) forReaders() BucketTerms {
	b.Settings.QuotaBytes = 0
	b.Settings.ExpireAfterMs = 0
	b.Settings.ExpiryName = ""
	b.Settings.AllowUnkept = false
	b.Settings.HTTP3 = false
	b.Settings.Release = 0
	b.Settings.FallbackSince = 0
	b.Settings.IndexSince = 0
	b.Settings.HostsSince = nil
	return b
}

// An Excerpt is all that a catalogue has about one Topic, at one position. A box that is behind
// resolves a request by a trusted box's excerpt in place of its own catalogue, and never by both.
// It must not be modified.
type Excerpt struct {
	Topic Topic   `cbor:"1,keyasint"`
	AsOf  Version `cbor:"2,keyasint"`
	// Terms travel apart, since they are large and seldom new.
	Terms Terms `cbor:"-"`
	// Entries are in the order of the topic's Names.
	Entries []ExcerptEntry `cbor:"3,keyasint"`
	// Numbered is the topic's version, unless that is erased or never was.
	Numbered Record `cbor:"4,keyasint,omitzero"`
	// Staged are the versions that have those records' bytes, in each encoding, but for parts. Or they are a page of those.
	Staged []Record `cbor:"5,keyasint,omitempty"`
	// Spans lead back from AsOf to the asker's history span. They show which ledger this is of.
	Spans []HistorySpan `cbor:"6,keyasint,omitempty"`
	// Changed has the slot of every name that has gained or lost a version since the topic's ChangedAfter, if that is known.
	Changed SlotList `cbor:"7,keyasint,omitempty"`

	// The box that has received an excerpt sets the rest. IsOurs is whether it follows that box's
	// own history, with no recovery in between, and IsUnchanged whether that box's catalogue said the same.
	IsOurs, IsUnchanged bool `cbor:"-"`
	// Until is when it is too old to stand for the newest.
	Until time.Time `cbor:"-"`
}

// An ExcerptEntry is what an Excerpt has of one name.
type ExcerptEntry struct {
	// Newest is zero if the name has no record. Forgotten is then the version of its 404.
	Newest    Record  `cbor:"1,keyasint,omitzero"`
	Forgotten Version `cbor:"2,keyasint,omitempty"`
	// IsInRelease is set if Newest's bytes are among the files of the bucket's present release.
	IsInRelease bool `cbor:"3,keyasint,omitempty"`
	// Oldest is a version from which every one up to Newest is kept, and none is a deletion.
	Oldest Version `cbor:"4,keyasint,omitempty"`
	// Earlier has some of those that other excerpts gave, newest first. The box that has received it adds them.
	Earlier []Record `cbor:"5,keyasint,omitempty"`
}

// Keeps reports whether a version of the name is known not to have been erased.
func (e ExcerptEntry) Keeps(v Version) bool {
	return e.Oldest != 0 && e.Oldest <= v && v <= e.Newest.Version
}

// CutTo gives the excerpt about another topic at the same position, or nil if x does not have all of that.
func (x *Excerpt) CutTo(topic Topic) *Excerpt {
	cut := *x
	cut.Topic = topic
	cut.IsUnchanged = false
	cut.Entries = nil
	for _, name := range topic.Names() {
		if !slices.Contains(x.Topic.Names(), name) {
			return nil
		}
		cut.Entries = append(cut.Entries, x.Entry(name))
	}
	cut.Numbered, _ = x.At(topic.Name, topic.Version)
	isAsked := topic.Name == x.Topic.Name && topic.Version == x.Topic.Version
	if cut.Numbered.Version != topic.Version && !isAsked {
		return nil
	}
	if topic.Host == x.Topic.Host {
		return &cut
	}
	bucket := x.Bucket(topic.Name.Bucket())
	cut.Terms = Terms{Buckets: []BucketTerms{bucket}, Revoked: x.Terms.Revoked}
	if slices.Contains(bucket.Settings.Hosts, topic.Host) {
		cut.Terms.Owner = bucket.Name
	} else if topic.Host != "" {
		return nil // it may be any other bucket's
	}
	return &cut
}

// ReadsAlike reports whether two excerpts about one topic give a read the same answer.
func (x *Excerpt) ReadsAlike(other *Excerpt) bool {
	areAlike := func(a, b ExcerptEntry) bool {
		return a.Newest.Version == b.Newest.Version && a.Newest.Root == b.Newest.Root && a.IsInRelease == b.IsInRelease
	}
	return x.Numbered.Version == other.Numbered.Version && x.Terms.ReadAlike(other.Terms) && slices.EqualFunc(x.Entries, other.Entries, areAlike)
}

// Entry is zero for a name that is not in the topic.
func (x *Excerpt) Entry(name Name) ExcerptEntry {
	i := slices.Index(x.Topic.Names(), name)
	if i < 0 {
		return ExcerptEntry{}
	}
	return x.Entries[i]
}

// Newest is a name's newest record, which may be a deletion.
func (x *Excerpt) Newest(name Name) (Record, bool) {
	newest := x.Entry(name).Newest
	return newest, newest.Version != 0
}

// At finds a name's newest version, an earlier one, or the one that the topic asks for.
func (x *Excerpt) At(name Name, v Version) (Record, bool) {
	entry := x.Entry(name)
	for _, rec := range append([]Record{x.Numbered, entry.Newest}, entry.Earlier...) {
		if rec.Name == name && rec.Version == v && v != 0 {
			return rec, true
		}
	}
	return Record{}, false
}

// StagedAt finds one of the staged versions, or gives nil.
func (x *Excerpt) StagedAt(v Version) *Record {
	for i := range x.Staged {
		if x.Staged[i].Version == v {
			return &x.Staged[i]
		}
	}
	return nil
}

// Bucket gives a bucket's terms. One that the excerpt says nothing of is taken to be private.
func (x *Excerpt) Bucket(name string) BucketTerms {
	i := slices.IndexFunc(x.Terms.Buckets, func(b BucketTerms) bool { return b.Name == name })
	if i < 0 {
		return BucketTerms{Settings: Bucket{Private: name != ""}}
	}
	return x.Terms.Buckets[i]
}

// IsPrivate reports whether a name is read only with a token or a signature.
func (x *Excerpt) IsPrivate(name Name) bool {
	settings := x.Bucket(name.Bucket()).Settings
	return settings.IsPrivate(name)
}

// Files lists, in order, the staged versions of the topic's names that the present release has.
func (x *Excerpt) Files() (files []Version) {
	for _, entry := range x.Entries {
		if entry.IsInRelease {
			files = append(files, entry.Newest.Stored)
		}
	}
	slices.Sort(files)
	return files
}

// Shown is what other requests' excerpts, which are newer than a read's view, say of that read.
// It only ever refuses the read, so no answer mixes two positions.
type Shown struct {
	// Settings are those of the name's bucket, or nil if none has said.
	Settings *Bucket
	// Revoked is as in Terms.
	Revoked []string
}

// A HistorySpan is some of the positions that one leader wrote, from its first. It says which
// ledger they are of.
type HistorySpan struct {
	ID      uint64  `cbor:"1,keyasint"`
	From    Version `cbor:"2,keyasint"`
	Through Version `cbor:"3,keyasint"`
}

// An Urgency is how soon a read wants a trusted box to be asked for an excerpt.
type Urgency int

const (
	AskNever   Urgency = iota // no box that could answer is in reach
	AskIfLasts                // the box usually catches up sooner
	AskNow                    // the read has waited for one excerpt already
	AskFirst                  // other topics have crowded the read's out, and its name is not made up
)
