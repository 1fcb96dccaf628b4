package delivery_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

type partPlan struct {
	size   int
	holder roster.Box
}

// publishLarge returns the version's bytes.
func (r *rig) publishLarge(name object.Name, parts ...partPlan) (whole []byte) {
	var saved []object.Part
	for _, plan := range parts {
		part := r.publish(name.Part(object.PartPlace{Offset: int64(len(whole))}), plan.size, plan.holder)
		saved = append(saved, object.Part{Version: part.Version, Size: part.Size})
		r.mu.Lock()
		r.records[part.Version-1].Staged = true
		whole = append(whole, r.bodies[part.Version]...)
		r.mu.Unlock()
	}
	previous, _ := r.Newest(name)
	rec := object.Record{Name: name, Version: r.Position() + 1, Previous: previous.Version, Size: int64(len(whole)), Manifest: object.ManifestOf(saved)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records = append(r.records, rec)
	return whole
}

func (r *rig) readAll(at roster.Box, q api.Query) ([]byte, error) {
	answer, err := r.boxes[at].Reader.Open(context.Background(), q)
	if err != nil {
		return nil, err
	}
	stream := &api.Stream{Answer: answer}
	defer stream.Close()
	return io.ReadAll(stream)
}

var threeSites = layout{sites: 3, boxes: 2, diskBytes: 64 << 20, idle: time.Minute}

func TestAnyRangeOfALargeVersionHasItsBytesHoweverThePartsAreCut(t *testing.T) {
	scenario(t, threeSites, func(r *rig) {
		parts := []partPlan{{100_000, "a0"}, {1, "b0"}, {object.ChunkBytes, "c0"}, {3 << 20, "b1"}, {7, "c1"}}
		whole := r.publishLarge("films/match", parts...)
		size := int64(len(whole))
		edges := []int64{0, size / 2}
		var end int64
		for _, part := range parts {
			end += int64(part.size)
			edges = append(edges, end-1, end, min(end+1, size))
		}
		for _, from := range edges {
			for _, to := range edges {
				if to < from {
					continue
				}
				got, err := r.readAll("a1", api.Query{Name: "films/match", Span: only(from, to-from)})
				if err != nil || !bytes.Equal(got, whole[from:to]) {
					r.t.Fatalf("bytes %d to %d: %d bytes came, and %v", from, to, len(got), err)
				}
			}
		}
	})
}

func TestALargeVersionIsNotBegunIfALaterPartIsKnownToBeBehindACut(t *testing.T) {
	scenario(t, threeSites, func(r *rig) {
		older := r.publish("films/match", 500_000, "a0")
		whole := r.publishLarge("films/match", partPlan{200_000, "a0"}, partPlan{200_000, "c0"})
		r.world.IsolateSites("c")
		got, err := r.readAll("a1", api.Query{Name: "films/match", Span: only(10, 100_000)})
		if err != nil || !bytes.Equal(got, whole[10:100_010]) {
			r.t.Errorf("a range that is in reach: %v", err)
		}
		answer, err := r.boxes["a1"].Reader.Open(context.Background(), api.Query{Name: "films/match"})
		defer (&api.Stream{Answer: answer}).Close()
		if err != nil || answer.Record.Version != older.Version || !answer.Stale {
			r.t.Errorf("all of it: version %d and %v, want the older one, stale", answer.Record.Version, err)
		}
	})
}

func TestASeekAcrossTwoFarPartsWaitsNoLongerThanOneWithinAPart(t *testing.T) {
	scenario(t, threeSites, func(r *rig) {
		const partBytes = 1 << 20
		r.publishLarge("films/match", partPlan{partBytes, "c0"}, partPlan{partBytes, "c0"}, partPlan{partBytes, "c0"})
		seek := func(offset int64) time.Duration {
			began := time.Now()
			if _, err := r.readAll("a1", api.Query{Name: "films/match", Span: only(offset, 2000)}); err != nil {
				r.t.Fatal(err)
			}
			return time.Since(began)
		}
		within := seek(object.ChunkBytes - 1000)
		if across := seek(2*partBytes - 1000); across > within*3/2 {
			r.t.Errorf("in simulated time it waits %v, against %v", across, within)
		}
	})
}

func TestALateBoxBeginsALargeVersionOnlyOnceItKnowsEveryPartThatTheReadNeeds(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		whole := r.publishLarge("b/match", slices.Repeat([]partPlan{{100, "a0"}, {100, "b0"}}, object.PartsPerPage/2+1)...)
		late.losesPages.Store(true)
		if _, err := r.readAll("c0", api.Query{Name: "b/match"}); !errors.Is(err, object.ErrTooFarBehind) {
			t.Errorf("with no record of the parts, it got %v", err)
		}
		late.losesPages.Store(false)
		if got, err := r.readAll("c0", api.Query{Name: "b/match", Span: only(0, 150)}); err != nil || !bytes.Equal(got, whole[:150]) || late.hasPage(2) {
			t.Errorf("its start: %d bytes, and %v; asked for the last parts: %v", len(got), err, late.hasPage(2))
		}
		if got, err := r.readAll("c0", api.Query{Name: "b/match"}); err != nil || !bytes.Equal(got, whole) {
			t.Errorf("all of it: %d bytes, and %v", len(got), err)
		}
	})
}

func (l *lag) hasPage(page int) bool {
	_, has := l.pages.Load(page)
	return has
}

// endingAt is many more parts than one question holds, of which only the last is on some box.
func endingAt(last roster.Box) []partPlan {
	return append(slices.Repeat([]partPlan{{10, "a0"}, {10, "b0"}}, locate.MaxWants/2+10), partPlan{10, last})
}

func TestALargeVersionWhoseLastPartIsBehindAnUnnoticedCutGivesWayToTheOlderOne(t *testing.T) {
	scenario(t, threeSites, func(r *rig) {
		older := r.publishLarge("films/match", partPlan{100, "a0"}, partPlan{100, "b1"})
		r.publishLarge("films/match", endingAt("c0")...)
		r.world.IsolateSites("c")
		began := time.Now()
		got, err := r.readAll("a1", api.Query{Name: "films/match"})
		if err != nil || !bytes.Equal(got, older) || time.Since(began) > version.VisibleIn {
			r.t.Errorf("after %v, %d bytes and %v; want the older version's %d", time.Since(began), len(got), err, len(older))
		}
	})
}

func TestMakingSureOfAThousandPartsTakesAFewQuestions(t *testing.T) {
	scenario(t, threeSites, func(r *rig) {
		r.publishLarge("films/match", endingAt("c0")...)
		var questions atomic.Int32
		r.world.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			if from == "a1" && m.Kind == peer.KindHave {
				questions.Add(1)
			}
			return true
		})
		answer, err := r.boxes["a1"].Reader.Open(context.Background(), api.Query{Name: "films/match"})
		(&api.Stream{Answer: answer}).Close()
		if asked := questions.Load(); err != nil || asked < 3 || asked > 12 {
			r.t.Errorf("it put %d questions, and got %v", asked, err)
		}
	})
}

func TestInACutADownloadBeginsWithTheNewestVersionThatIsWholeWhateverItsSize(t *testing.T) {
	scenario(t, threeSites, func(r *rig) {
		older := r.publishLarge("films/match", partPlan{100, "a0"}, partPlan{100, "b0"}, partPlan{100, "a0"})
		newest := r.publishLarge("films/match", partPlan{100, "a0"}, partPlan{100, "c0"}, partPlan{99, "a0"})
		beginsWith := func(want []byte) {
			r.t.Helper()
			got, err := r.readAll("a1", api.Query{Name: "films/match", Span: only(0, 10), OnePartOfMany: true})
			if !bytes.Equal(got, want[:10]) {
				r.t.Errorf("the first range is not that of the version of %d bytes: %v", len(want), err)
			}
			head := r.try("a1", api.Query{Name: "films/match", Peek: true, OnePartOfMany: true})
			if head.err != nil || head.Record.Size != int64(len(want)) {
				r.t.Errorf("HEAD gives %d bytes, and %v, want %d", head.Record.Size, head.err, len(want))
			}
		}
		beginsWith(newest)
		r.world.IsolateSites("c")
		time.Sleep(version.VisibleIn)
		beginsWith(older)

		pinnedToOlder := func(rec object.Record) object.Span {
			if rec.Size != int64(len(older)) {
				return object.Span{}
			}
			return object.Span{Offset: 210, Length: 10}
		}
		got, err := r.readAll("a1", api.Query{Name: "films/match", Span: pinnedToOlder, OnePartOfMany: true})
		if !bytes.Equal(got, older[210:220]) {
			r.t.Errorf("a range that is pinned to the older version is not its: %v", err)
		}
		r.world.IsolateSites("b", "c")
		time.Sleep(version.VisibleIn)
		beginsWith(newest) // as neither is whole
	})
}
