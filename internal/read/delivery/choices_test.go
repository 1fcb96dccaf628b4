package delivery_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	brotli "github.com/molecule-man/go-brrr"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// cutOff parts some sites from the rest, and has each of their boxes notice that a0 is gone.
func (r *rig) cutOff(sites ...roster.Site) {
	r.world.IsolateSites(sites...)
	for _, site := range sites {
		for _, m := range r.members.In(site) {
			r.boxes[m.Box].Locator.Net.Probe("a0")
		}
	}
	time.Sleep(12 * time.Second)
}

// publishText gives a timetable of 2 MB whose plain bytes, and each variant, are on one box.
func (r *rig) publishText(name object.Name, plain, br, gz roster.Box) object.Record {
	noise := make([]byte, mb)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	text := fmt.Appendf(nil, "%x", noise)
	var zipped, brotlied bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(text)
	_ = zipper.Close()
	packer, _ := brotli.NewWriter(&brotlied, 1)
	_, _ = packer.Write(text)
	_ = packer.Close()
	return r.publishBytes(name, text, object.Encoded{
		Brotli: r.publishBytes(name+".br", brotlied.Bytes(), object.Encoded{}, br).Version,
		Gzip:   r.publishBytes(name+".gz", zipped.Bytes(), object.Encoded{}, gz).Version,
	}, plain)
}

func TestACutOffBoxWithOnlyTheStartOfAClipRefusesIt(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		clip := r.publish("b/clip", 8*mb, "a0")
		r.try("b0", api.Query{Name: clip.Name, Span: only(0, 100*kb)})
		r.cutOff("b")
		for _, q := range []api.Query{{Name: clip.Name}, {Name: clip.Name, Version: clip.Version}} {
			if o := r.try("b0", q); !refusedFor(o, object.NotNow) || o.First != nil {
				t.Errorf("it sent %d bytes, and then: %v", len(o.First), o.err)
			}
		}
		if o := r.try("b0", api.Query{Name: clip.Name, Span: only(0, 100*kb)}); o.err != nil {
			t.Errorf("the range that it has: %v", o.err)
		}
	})
}

func TestACutOffBoxWithOnlyTheStartOfAVariantSendsThePlainBytes(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		text := r.publishText("b/times", "b0", "a0", "a0")
		r.try("b0", api.Query{Name: text.Name + ".br", Span: only(0, 100*kb)})
		r.cutOff("b")
		if o := r.try("b0", api.Query{Name: text.Name, Encoding: object.Brotli}); o.err != nil || o.Encoding != object.Plain {
			t.Errorf("got encoding %q, and %v", o.Encoding, o.err)
		}
	})
}

func TestACutOffSiteWithAnyOneVariantServesEveryClient(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		texts := []object.Record{r.publishText("b/zipped", "a0", "a0", "b1"), r.publishText("b/brotlied", "a0", "b0", "a0")}
		r.cutOff("b")
		for _, text := range texts {
			for _, q := range []api.Query{{}, {Encoding: object.Brotli}, {Encoding: object.Gzip}, {Span: only(mb-5, 70*kb)}, {Peek: true}} {
				q.Name = text.Name
				if o := r.try("b0", q); o.err != nil || o.Encoding != object.Plain && o.Encoding != q.Encoding {
					t.Errorf("%+v got encoding %q, and %v", q, o.Encoding, o.err)
				}
			}
		}
	})
}

func TestAVariantThatDecodesToOtherBytesIsNeverSentAsThePlainOnes(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		other := r.publishText("b/other", "a0", "a0", "b0")
		text := r.publishBytes("b/times", make([]byte, other.Size), other.Encoded, "a0")
		r.cutOff("b")
		if o := r.try("b0", api.Query{Name: text.Name, Span: only(0, kb)}); !refusedFor(o, object.NotNow) {
			t.Errorf("it gave %v", o.err)
		}
	})
}

// The map has several stripes, so no one box of either site has, or has heard of, all of it.
func TestEveryBoxServesWhatANeighbourBehindTheSameCutHasRead(t *testing.T) {
	for _, box := range []roster.Box{"b0", "b1", "b2"} {
		t.Run(string(box), func(t *testing.T) {
			scenario(t, line(3, 3), func(r *rig) {
				r.publish("b/map", kb, "a0")
				newest := r.publish("b/map", 13*mb, "a0")
				r.get("c0", newest.Name)
				time.Sleep(5 * time.Second)
				r.cutOff("b", "c")
				if o := r.get(box, newest.Name); o.Record.Version != newest.Version {
					t.Errorf("got version %d", o.Record.Version)
				}
			})
		})
	}
}

func TestACutOffBoxServesWhatAnySiteMateHas(t *testing.T) {
	scenario(t, line(2, 10), func(r *rig) {
		var maps []object.Record
		for i, mate := range r.members.In("b") {
			rec := r.publish(object.Name(fmt.Sprint("b/line", i, "/map")), 400*kb, mate.Box)
			r.name(rec, "a0")
			maps = append(maps, rec)
		}
		r.cutOff("b")
		for _, rec := range maps {
			r.get("b0", rec.Name)
		}
	})
}

func TestReadsThatFailInALargeSiteAskOnlyAFewSiteMatesEach(t *testing.T) {
	const (
		reads = 300
		// A read's fetch and its search each ask the holder and two leads, and the search four who are next in line. The allowance starts at 600.
		most = reads*(2*(1+2)+4) + 700
	)
	sent := new(atomic.Int64)
	l := line(2, 40)
	l.wrap = func(net peer.Network) peer.Network {
		if net.Self().Box != "b0" {
			return net
		}
		return askingNet{Network: net, sent: sent}
	}
	scenario(t, l, func(r *rig) {
		for i := range reads {
			r.publish(object.Name(fmt.Sprint("b/", i, "/menu")), kb, "a0")
		}
		r.cutOff("b")
		var reading sync.WaitGroup
		for i := range reads {
			reading.Go(func() { r.try("b0", api.Query{Name: object.Name(fmt.Sprint("b/", i, "/menu"))}) })
		}
		reading.Wait()
		if sent.Load() > most {
			t.Errorf("%d reads sent %d messages", reads, sent.Load())
		}
	})
}

func TestACutOffSiteLooksPastThousandsOfVersionsThatItCannotReach(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		old := r.publish("b/score", kb, "b1")
		for range 2100 {
			r.name(r.publish("b/score", kb), "a0")
		}
		r.cutOff("b")
		for _, box := range []roster.Box{"b0", "b1"} {
			if o := r.get(box, old.Name); o.Record.Version != old.Version || !o.Stale {
				t.Errorf("%s gave version %d, stale %v", box, o.Record.Version, o.Stale)
			}
		}
	})
}

func TestThePartsOfADownloadAreOfOneVersionFromTheCutsFirstMoment(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		old := r.publish("b/tiles", 3*mb, "b0")
		r.publish("b/tiles", 3*mb, "a0")
		r.try("b0", api.Query{Name: old.Name, Span: only(0, mb)})
		r.world.IsolateSites("b")
		for _, q := range []api.Query{{Peek: true}, {Span: only(0, mb)}, {Span: only(0, kb)}, {Span: only(2*mb, mb)}} {
			q.Name = old.Name
			q.OnePartOfMany = true
			if o := r.try("b0", q); o.err != nil || o.Record.Version != old.Version {
				t.Errorf("%+v got version %d, and %v", q, o.Record.Version, o.err)
			}
		}
	})
}

func TestIfNoVersionIsWholeADownloadGetsPartsOnlyOfTheNewest(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		old := r.publish("b/tiles", 9*mb, "a0")
		r.try("b0", api.Query{Name: old.Name, Span: only(8*mb, kb)})
		newest := r.publish("b/tiles", 9*mb, "a0")
		r.try("b0", api.Query{Name: old.Name, Span: only(0, kb)})
		r.cutOff("b")
		if o := r.try("b0", api.Query{Name: old.Name, Span: only(0, kb), OnePartOfMany: true}); o.err != nil || o.Record.Version != newest.Version {
			t.Errorf("the start: version %d, and %v", o.Record.Version, o.err)
		}
		if o := r.try("b0", api.Query{Name: old.Name, Span: only(8*mb, kb), OnePartOfMany: true}); o.err == nil && o.Record.Version != newest.Version {
			t.Errorf("the end: version %d", o.Record.Version)
		}
	})
}

func TestASiteMateThatWillNotSayWhatItHasIsStillAskedForTheOldVersion(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		lead, other := r.roles("b", "b/clip")
		old := r.publish("b/clip", 300*kb, lead)
		r.cutOff("b")
		r.publish("b/clip", 8*mb, "a0")
		r.boxes[lead].Locator.Net.Handle(peer.KindHave, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
			return nil, object.Refuse(object.NotNow, "busy")
		})
		if o := r.get(other, old.Name); o.Record.Version != old.Version || !o.Stale {
			t.Errorf("got version %d, stale %v", o.Record.Version, o.Stale)
		}
	})
}

// The box has had nothing to do with the holders since they stopped, so it suspects none of them.
func TestABoxWithOnlyTheStartOfAClipMakesSureOfHoldersThatItHasNotHeardLately(t *testing.T) {
	scenario(t, line(5, 1), func(r *rig) {
		old := r.publish("b/clip", 2*mb, "d0")
		clip := r.publish("b/clip", 2*mb, "a0", "b0", "c0")
		film := r.publish("b/film", 2*mb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		r.try("e0", api.Query{Name: clip.Name, Span: only(0, 100*kb)})
		r.try("e0", api.Query{Name: film.Name, Span: only(0, 100*kb)})
		r.world.IsolateSites("a", "b", "c")
		time.Sleep(10 * time.Second)
		var readers sync.WaitGroup
		readers.Go(func() {
			if o := r.try("e0", api.Query{Name: film.Name}); !refusedFor(o, object.NotNow) || o.First != nil {
				t.Errorf("with no older version it sent %d bytes, and then: %v", len(o.First), o.err)
			}
		})
		if o := r.try("e0", api.Query{Name: clip.Name}); o.err != nil || o.Record.Version != old.Version || !o.Stale {
			t.Errorf("it sent version %d, and then: %v", o.Record.Version, o.err)
		}
		readers.Wait()
	})
}
