package repair

import (
	"bytes"
	"context"
	"io"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// bundleBytes is about how much of versions' bytes one bundle is asked for.
	bundleBytes = 256 << 10
	// maxBundles is how many a box has on their way to it, and how many it reads from its disk at once.
	maxBundles = 8
)

// A parcel is one version's part of a bundle, which answers a KindBundle request for a list of versions. The asker verifies it.
type parcel struct {
	Intent []byte `cbor:"1,keyasint,omitempty"`
	// Bytes are all of a version of one chunk. A larger one is pulled.
	Bytes []byte `cbor:"2,keyasint,omitempty"`
}

// askForBundle asks a box for as many of the first records as fit a bundle. Each of those has a parcel, which may be empty.
func (rp *Repairer) askForBundle(ctx context.Context, from roster.Box, records []wantedCopy, t terms) map[object.Version]parcel {
	parcels := map[object.Version]parcel{}
	var versions []object.Version
	var bytes int64
	for _, rec := range records {
		if bytes >= bundleBytes {
			break
		}
		if rec.Size <= object.ChunkBytes {
			bytes += rec.Size
		}
		versions = append(versions, rec.Version)
		parcels[rec.Version] = parcel{}
	}
	leave, err := acquireSlot(ctx, rp.bundlesIn)
	if err != nil {
		return parcels
	}
	defer leave()
	m := rp.message(peer.KindBundle, versions)
	if !t.isUrgent() {
		m.Class = peer.Background
	}
	bundle, _ := send[[]parcel](ctx, rp, from, m, askTimeout) // what it doesn't bring is pulled
	for i, p := range bundle[:min(len(bundle), len(versions))] {
		parcels[versions[i]] = p
	}
	return parcels
}

// unpack gives a parcel's bytes if they are the version's, and otherwise pulls them.
func (rp *Repairer) unpack(rec object.Record, p parcel) pullFunc {
	hashes, isOneChunk := rec.InlineChunkHashes()
	if !isOneChunk || len(p.Bytes) == 0 || !hashes.Verify(0, p.Bytes) {
		return rp.cfg.Pull
	}
	return pullFrom(bytes.NewReader(p.Bytes))
}

func pullFrom(r io.Reader) pullFunc {
	return func(_ context.Context, _ object.Record, _ []roster.Box, _ bool, w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}

func (rp *Repairer) answerBundle(ctx context.Context, from roster.Box, versions []object.Version) (bundle []parcel, _ error) {
	if rp.isGone(from) {
		return nil, errNotEnrolled(from)
	}
	leave, err := acquireSlot(ctx, rp.bundlesOut)
	if err != nil {
		return nil, err
	}
	defer leave()
	room := peer.MaxBodyBytes / 2
	for _, v := range versions[:min(len(versions), batchVersions)] {
		if room <= 0 {
			break
		}
		var p parcel
		rec, found, _ := rp.lookup(v)
		if found {
			p.Intent = rp.intentOf(rec)
		}
		if found && rec.Chunks() == 1 {
			p.Bytes, _ = rp.cfg.Floor.Chunk(rec, 0) // the store reports what is wrong with it
		}
		room -= len(p.Intent) + len(p.Bytes)
		bundle = append(bundle, p)
	}
	return bundle, nil
}

func errNotEnrolled(box roster.Box) error {
	return object.Refuse(object.NotNow, "%s is not in this box's roster", box)
}
