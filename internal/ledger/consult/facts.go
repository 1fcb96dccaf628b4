package consult

import (
	"encoding/hex"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// An excerpt answers one request, but what it shows of a name, a host name, a bucket or a token
// holds at every URL. Each of those is a fact.

type factKind int

const (
	ofTopic  factKind = iota // all that one URL is answered by
	ofName                   // its newest version, and how far back all are kept
	ofNumber                 // that one of its versions has been erased
	ofHost
	ofBucket
	ofTokens
	ofParts // one page of a large version's
)

type fact struct {
	Kind    factKind       `cbor:"1,keyasint,omitempty"`
	Text    string         `cbor:"2,keyasint,omitempty"`
	Version object.Version `cbor:"3,keyasint,omitempty"`
}

func topicFact(topic object.Topic) fact {
	sum := object.Sum(wire.Encode(topic))
	return fact{Kind: ofTopic, Text: hex.EncodeToString(sum[:])}
}

// factsLookedUp are those that say where a topic's request leads. The rest say who may have it.
func factsLookedUp(topic object.Topic) (facts []fact) {
	for _, name := range topic.Names() {
		facts = append(facts, fact{Kind: ofName, Text: string(name)})
	}
	if topic.Version != 0 {
		facts = append(facts, fact{Kind: ofNumber, Text: string(topic.Name), Version: topic.Version})
	}
	if topic.Host != "" {
		facts = append(facts, fact{Kind: ofHost, Text: topic.Host})
	}
	return facts
}

func factsOf(x *object.Excerpt) []fact {
	facts := append(factsLookedUp(x.Topic), topicFact(x.Topic), fact{Kind: ofTokens})
	for _, b := range x.Terms.Buckets {
		facts = append(facts, fact{Kind: ofBucket, Text: b.Name})
	}
	return facts
}

// isNews reports whether x says something else of a fact than an older excerpt, which is the box's
// own unless isKept. The box's own may pass through other settings as it catches up, so a host name
// that has come back to its bucket is news, and so is a bucket that is private.
func (f fact) isNews(x, older *object.Excerpt, isKept bool) bool {
	switch f.Kind {
	case ofName:
		now := x.Entry(object.Name(f.Text))
		was := older.Entry(object.Name(f.Text))
		return now.Newest.Version != was.Newest.Version || now.Oldest > was.Oldest
	case ofNumber:
		return x.Numbered.Version == 0 && older.Numbered.Version != 0
	case ofHost:
		owner := x.Bucket(x.Terms.Owner).Settings
		return x.Terms.Owner != older.Terms.Owner || max(owner.HostSince(f.Text), x.Terms.HostFreed) > older.AsOf
	case ofBucket:
		now := x.Bucket(f.Text)
		return !now.ReadsAlike(older.Bucket(f.Text)) || !isKept && now.Settings.HasPrivate()
	case ofTokens:
		return len(x.Terms.Revoked) > len(older.Terms.Revoked) // no list gets shorter
	}
	return !x.ReadsAlike(older)
}

// room is how full the box may be, and still keep news of a fact.
func (f fact) room(isKept bool) int {
	switch {
	case f.Kind == ofTopic && !isKept:
		return roomForTopics
	case f.Kind <= ofNumber:
		return roomForNames
	}
	return roomForSettings
}

// overrules reports whether a read of a topic by a view would go back from what a newer excerpt says of a fact.
func (f fact) overrules(newer, view *object.Excerpt, topic object.Topic) bool {
	name := object.Name(f.Text)
	now := newer.Entry(name)
	was := view.Entry(name)
	switch {
	case f.Kind == ofHost:
		return newer.Terms.Owner != view.Terms.Owner
	case f.Kind == ofNumber:
		return view.Numbered.Version == f.Version || was.Keeps(f.Version)
	case topic.Version != 0:
		return name == topic.Name && was.Keeps(topic.Version) && !now.Keeps(topic.Version)
	case now.Newest.Version == 0: // its deletion has been forgotten
		return was.Oldest != 0
	}
	return now.Newest.Version > was.Newest.Version
}
