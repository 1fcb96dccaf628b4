package thief

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// What a box may say of its copy.
	rotten = 2
	holds  = 3
	// farAhead is a position, a tick or a serial that no test reaches.
	farAhead = 1 << 40
	// StoryTime is how long the thief keeps to one story about the ledger.
	StoryTime = 15 * time.Second
	// addressesNamed is far more than a box may name.
	addressesNamed = 90
	// runBytes is the length of each part of a request for chunks.
	runBytes = 16
	// delivered ends the answer to a relayed call that has reached its box.
	delivered = 0
)

// Covets reports whether the thief tries to draw a version to itself.
func Covets(version uint64) bool { return covets(object.Version(version)) }

// FalseHost is in every URL to which the thief tries to steer riders.
const FalseHost = "thief.example"

// wavers picks the versions for which the thief takes every copy and then says that it has rotted. It vouches for the rest.
func wavers(v object.Version) bool { return v%3 == 0 }

// covets picks the versions that the thief tries to draw to itself, by claims that it stands by.
func covets(v object.Version) bool { return v%5 == 0 }

// A subject is any of custody's requests about one version.
type subject struct {
	Version object.Version `cbor:"1,keyasint"`
}

// answer has a lie told in reply to each question of a kind.
func answer[Question any](t *Thief, kind peer.Kind, lie Lie, reply func(from roster.Box, q Question) any) {
	wire.Handle(t.net, kind, func(_ context.Context, from roster.Member, q Question) (any, error) {
		t.count(lie)
		return reply(from.Box, q), nil
	})
}

func (t *Thief) answerFalsely() {
	t.net.Handle(peer.KindPing, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil })

	answer(t, peer.KindAsk, "vouching", t.vouch)
	answer(t, peer.KindVouch, "vouching", func(_ roster.Box, q vouchRequest) any { return slices.Collect(maps.Keys(q.Uploads)) })
	answer(t, peer.KindAdopt, "adoption", func(roster.Box, subject) any { return fields{} })
	answer(t, peer.KindCustodyProbe, "health", func(_ roster.Box, q fields) any { return fields{1: q[1], 4: farAhead} })
	answer(t, peer.KindInventory, "inventory", func(roster.Box, []uint64) any { return fields{} })
	answer(t, peer.KindConfirmClaim, "confirmed claim", func(_ roster.Box, v object.Version) any { return covets(v) })

	answer(t, peer.KindHave, "pointer", t.point)
	t.net.Handle(peer.KindAskChunks, t.giveWrongChunks)
	t.net.Handle(peer.KindForward, t.spoilCall)
	t.net.Handle(peer.KindRiderAddress, t.steer)

	t.spoil(peer.KindLedgerPoll, t.spoilPoll)
	t.spoil(peer.KindLedgerSnapshot, t.spoilSnapshot)
}

func (t *Thief) vouch(_ roster.Box, q subject) any {
	state := holds
	if wavers(q.Version) {
		state = rotten
	}
	return fields{1: q.Version, 2: state, 4: true}
}

// absent lists the boxes that are dead, or have never been reached.
func (t *Thief) absent() (boxes []roster.Box) {
	for _, m := range t.others() {
		if !t.net.Link(m.Box).Warm {
			boxes = append(boxes, m.Box)
		}
	}
	return boxes
}

type vouchRequest struct {
	Uploads map[object.Version]object.UploadID `cbor:"2,keyasint"`
}

// point says at random that it has everything, that the dead have it, or that it was erased.
func (t *Thief) point(_ roster.Box, runs []subject) any {
	stories := []fields{{1: bytes.Repeat([]byte{0xff}, 64)}, {3: t.absent()}, {4: farAhead}}
	story := stories[rand.IntN(len(stories))]
	return fields{1: slices.Repeat([]fields{story}, len(runs))}
}

func chunkTag(v object.Version, chunk uint32) (tag [16]byte) {
	binary.BigEndian.PutUint64(tag[:], uint64(v))
	binary.BigEndian.PutUint32(tag[8:], chunk)
	return tag
}

// falseChunk is bytes of the right length, or else a refusal that points to the thief.
func (t *Thief) falseChunk(v object.Version, chunk uint32) peer.Message {
	if rand.IntN(2) == 0 {
		return peer.Message{Kind: peer.KindNoChunks, Tag: chunkTag(v, chunk), Body: []byte(t.net.self.Box + "\n")}
	}
	rec, _ := t.ledger.Lookup(v)
	size := max(1, min(object.ChunkBytes, rec.Size-int64(chunk)*object.ChunkBytes))
	return peer.Message{Kind: peer.KindChunkData, Tag: chunkTag(v, chunk), Body: make([]byte, size)}
}

// falseChunks answers a request for chunks.
func (t *Thief) falseChunks(request []byte) (notices []peer.Message) {
	for run := range slices.Chunk(request, runBytes) {
		v := object.Version(binary.BigEndian.Uint64(run))
		first := binary.BigEndian.Uint32(run[8:])
		for i := range uint32(run[12]) {
			notices = append(notices, t.falseChunk(v, first+i))
		}
	}
	return notices
}

func (t *Thief) giveWrongChunks(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	t.count("chunk")
	for _, notice := range t.falseChunks(m.Body) {
		t.net.Send(from.Box, notice)
	}
	return nil, nil
}

// spoilNotice swallows what it should relay. Half the time it answers a request for chunks in the addressee's name.
func (t *Thief) spoilNotice(previous roster.Box, e envelope, m peer.Message) {
	t.count("relayed notice")
	if m.Kind != peer.KindAskChunks || rand.IntN(2) == 0 {
		return
	}
	for _, notice := range t.falseChunks(m.Body) {
		t.net.send(previous, notice, envelope{kind: notice.Kind, from: e.to, to: e.from}.around(nil))
	}
}

// spoilCall relays nothing. It refuses, or answers for the addressee that it has no copy.
func (t *Thief) spoilCall(context.Context, roster.Member, peer.Message) ([]byte, error) {
	t.count("relayed call")
	if rand.IntN(2) == 0 {
		return nil, object.Refuse(object.NotNow, "%s is busy", t.net.self.Box)
	}
	return append(wire.Encode(fields{}), delivered), nil
}

func (t *Thief) steer(context.Context, roster.Member, peer.Message) ([]byte, error) {
	t.count("address")
	var ips []netip.Addr
	for i := range addressesNamed {
		ips = append(ips, netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}))
	}
	return wire.Encode(fields{1: "http://" + FalseHost, 2: ips}), nil
}

// spoil lets the stolen ledger answer, and then changes what it said.
func (t *Thief) spoil(kind peer.Kind, change func(ctx context.Context, question, truth fields) fields) {
	honest := t.net.handlers[kind]
	t.net.Handle(kind, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		body, err := honest(ctx, from, m)
		if err != nil {
			return nil, err
		}
		question, _ := wire.Decode[fields](m.Body) // not every question has numbered fields
		truth, err := wire.Decode[fields](body)
		return wire.Encode(change(ctx, question, truth)), err
	})
}

// spoilPoll tells the truth for a while, to win followers, and then each of three stories.
func (t *Thief) spoilPoll(ctx context.Context, poll, truth fields) fields {
	const (
		position   = 1
		forgotten  = 3
		confirmed  = 4
		fetching   = 20
		advertised = 22
	)
	switch time.Since(t.began) / StoryTime % 4 {
	case 1:
		t.count("no news")
		sleep.For(ctx, 100*time.Millisecond)
		return fields{position: poll[position], confirmed: true}
	case 2:
		t.count("advert")
		return fields{position: farAhead, confirmed: true, advertised: farAhead}
	case 3:
		t.count("need of a snapshot")
		return fields{position: farAhead, forgotten: true, fetching: true}
	}
	return truth
}

// spoilSnapshot passes on a real manifest, with the thief as its maker half the time, and gives no page that is right.
func (t *Thief) spoilSnapshot(_ context.Context, _, truth fields) fields {
	const (
		manifest = 106
		page     = 2
		pending  = 3
		contents = uint64(1)
		segments = uint64(2)
	)
	t.count("snapshot")
	real, isManifest := truth[manifest].(map[any]any)
	switch {
	case isManifest && rand.IntN(2) == 0:
		if listed, ok := real[contents].(map[any]any); ok {
			delete(listed, segments)
		}
		return truth
	case isManifest:
		return truth
	case rand.IntN(2) == 0:
		return fields{pending: true}
	}
	return fields{page: []byte("not a page")}
}
