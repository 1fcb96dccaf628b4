package delivery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const trustedHolder = "d1"

var floorHolders = []roster.Box{"a0", "a1", "b0"}

// shelfOf gives a trusted box a kept copy of the rig's first upload.
func (r *rig) shelfOf(m roster.Member, b *box, kept []byte) *keep.Shelf {
	if !m.Trusted {
		return nil
	}
	path := fmt.Sprintf("%s/kept/%x.%d", b.dir, object.UploadID{'1'}, len(kept))
	if err := errors.Join(os.Mkdir(b.dir+"/kept", 0o700), os.WriteFile(path, kept, 0o600)); err != nil {
		r.t.Fatal(err)
	}
	return keep.OpenShelf(storetest.Dir(r.t, b.dir), b.budget)
}

// withTrustedHolder has a network whose holders say that they have everything, and send nothing, if they are mute.
func withTrustedHolder(size int, areMute bool) layout {
	l := line(4, 2)
	l.trustedHolder = trustedHolder
	l.kept = bytes.Repeat([]byte("kept."), size/5)
	l.wrap = func(net peer.Network) peer.Network {
		if areMute && net.Self().Site <= "b" {
			return muteHolder{net}
		}
		return net
	}
	return l
}

type muteHolder struct{ peer.Network }

func (h muteHolder) Handle(kind peer.Kind, honest peer.Handler) {
	h.Network.Handle(kind, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		switch kind {
		case peer.KindAskChunks:
			return nil, nil
		case peer.KindHave:
			return wire.Encode(map[int]any{1: []map[int]any{{1: bytes.Repeat([]byte{0xff}, 64)}}}), nil
		}
		return honest(ctx, from, m)
	})
}

func TestNoReadGoesToAKeptCopyWhileTheFloorServes(t *testing.T) {
	for _, at := range []roster.Box{trustedHolder, "d0", "c0"} {
		t.Run(string(at), func(t *testing.T) {
			l := withTrustedHolder(300*kb, false)
			scenario(t, l, func(r *rig) {
				rec := r.publishBytes("b/clip", l.kept, object.Encoded{}, floorHolders...)
				o := r.get(at, rec.Name)
				if o.Source != api.FromRemote || r.asked("c", "d") > 0 || r.fetched(roster.Site(at[:1])) < rec.Size {
					t.Errorf("the first bytes were from %q, and the site fetched %d", o.Source, r.fetched(roster.Site(at[:1])))
				}
			})
		})
	}
}

func TestAKeptCopyIsServedWhenTheFloorFails(t *testing.T) {
	failures := map[string]func(*rig, roster.Box, object.Record){
		"the holders lack it": func(r *rig, box roster.Box, rec object.Record) { _ = r.boxes[box].floor.Remove(rec.Upload) },
		"they are dead":       func(r *rig, box roster.Box, _ object.Record) { r.world.Kill(box) },
		"they are cut off": func(r *rig, _ roster.Box, _ object.Record) {
			r.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return (from < "c") == (to < "c") })
		},
		"they claim it and are mute": nil,
	}
	for name, fail := range failures {
		for _, size := range []int{5 * kb, 6 * mb} {
			for _, at := range []roster.Box{trustedHolder, "d0", "c0"} {
				t.Run(fmt.Sprint(name, ", ", size, " bytes at ", at), func(t *testing.T) {
					l := withTrustedHolder(size, fail == nil)
					scenario(t, l, func(r *rig) {
						rec := r.publishBytes("b/clip", l.kept, object.Encoded{}, floorHolders...)
						for _, box := range floorHolders {
							if fail != nil {
								fail(r, box, rec)
							}
						}
						began := time.Now()
						o := r.get(at, rec.Name)
						t.Logf("first bytes after %v, and the last after %v", o.wait, time.Since(began))
						if took := time.Since(began); took > 10*time.Second {
							t.Errorf("it took %v, as if each part of it went to the floor first", took)
						}
					})
				})
			}
		}
	}
}
