package ledger

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/consult"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Opinion is for a box that is behind. It has a trusted box asked about a name, and gives what one has lately said. It does not block.
func (l *Ledger) Opinion(name object.Name) object.Opinion { return l.opinions.Opinion(name) }

func (l *Ledger) newOpinions() *consult.Service {
	return consult.New(consult.Config{
		Net:    l.config.Net,
		Signer: l.config.Signer,
		Parent: l.follower.Parent,
		IsCurrent: func() bool {
			return l.config.Self.Trusted && time.Since(l.replica.Lease.Proven()) < consult.MaxLag
		},
		Digest: l.digestOf,
	})
}

// digestOf covers which version a read of a name gets, and who may have it. Not where it is: a read that finds no copy waits after all.
func (l *Ledger) digestOf(name object.Name) consult.Digest {
	newest, _ := l.Newest(name)
	bucket := l.Bucket(name.Bucket())
	bucket.Rules = nil // they are long, and Release stands for them
	facts := []any{l.replica.Origin(), newest.Version, bucket}
	if bucket.Private {
		tokens := l.Settings(object.TokenPrefix)
		for _, key := range slices.Sorted(maps.Keys(tokens)) {
			facts = append(facts, key, tokens[key])
		}
	}
	return sha256.Sum256(wire.Encode(facts))
}
