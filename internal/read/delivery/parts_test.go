package delivery_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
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
		behindCut := api.Query{Name: "films/match", Span: only(300_000, 10), OnePartOfMany: true}
		if _, err := r.readAll("a1", behindCut); err == nil {
			r.t.Error("one range of a download was given an older version's bytes")
		}
		got, err := r.readAll("a1", api.Query{Name: "films/match", Span: only(10, 100_000), OnePartOfMany: true})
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

func TestALateBoxBeginsALargeVersionOnlyIfItKnowsEveryPartThatTheReadNeeds(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		const partBytes = 300_000
		whole := r.publishLarge("b/match", partPlan{partBytes, "a0"}, partPlan{partBytes, "b0"}, partPlan{partBytes, "a1"})
		late.stuckAt.Add(1)
		answer, err := r.boxes["c0"].Reader.Open(context.Background(), api.Query{Name: "b/match"})
		(&api.Stream{Answer: answer}).Close()
		if err == nil || object.AsRefusal(err).Reason != object.NotNow {
			t.Errorf("with no record of the second part, it got %v", err)
		}
		late.stuckAt.Add(1)
		if got, err := r.readAll("c0", api.Query{Name: "b/match"}); err != nil || !bytes.Equal(got, whole) {
			t.Errorf("with the third in its excerpt, it got %d bytes, and %v", len(got), err)
		}
	})
}
