package overview_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestALargeNetworkIsSampledButTheFloorIsAlwaysFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer world.Close()
		holders := []roster.Box{"s99-1", "s99-2", "s98-3"}
		var boxes []*overview.Overview
		for i := range 400 {
			m := roster.Member{Box: roster.Box(fmt.Sprintf("s%02d-%d", i/4, i%4)), Site: roster.Site(fmt.Sprintf("s%02d", i/4))}
			boxes = append(boxes, overview.New(overview.Config{
				Net: world.Add(m), Roster: world.Roster,
				Holders: func(context.Context, object.Name) []roster.Box { return holders },
				Copies: func(object.Name) []overview.Copy {
					if slices.Contains(holders, m.Box) {
						return []overview.Copy{{Version: 1, Kind: overview.Floor}}
					}
					return nil
				},
			}))
		}
		world.Pause("s98-3")

		found, err := boxes[0].Where(t.Context(), "b/k", "")
		if err != nil || len(found.Copies) != 2 || found.Boxes != 400 || found.Asked != 256 || fmt.Sprint(found.Silent) != "[s98-3]" {
			t.Errorf("got %+v, %v", found, err)
		}
		found, err = boxes[0].Where(t.Context(), "b/k", "s99")
		if err != nil || len(found.Copies) != 2 || found.Asked != 4 {
			t.Errorf("in one site: got %+v, %v", found, err)
		}
	})
}

func TestTheForecastCountsANamesVersionsUntilItsRuleBeginsToReleaseThem(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	version := func(v, previous object.Version) object.Record {
		return object.Record{Name: "clips/today", Version: v, Previous: previous, Size: 100 * object.BlockBytes, PublishedUnixMs: now.Add(-24 * time.Hour).UnixMilli()}
	}
	records := []object.Record{version(1, 0), version(2, 1), version(3, 2)}
	growth := func(kept []object.Record) int64 {
		return overview.NewForecast(now, nil, slices.Values(kept), func(string) bool { return true }).GrowthBytesPerDay
	}
	if got := growth(records); got != 900*object.BlockBytes {
		t.Errorf("with every version kept, the floor grows by %d a day", got)
	}
	if got := growth(records[1:]); got != 0 {
		t.Errorf("once the first has been erased, the floor grows by %d a day", got)
	}
}

func TestTheForecastFollowsTheLastWeek(t *testing.T) {
	now := time.Now()
	const block = object.BlockBytes
	daysAgo := func(days int, name object.Name, blocks int64, previous object.Version) object.Record {
		return object.Record{Name: name, Size: blocks * block, Previous: previous, PublishedUnixMs: now.Add(time.Duration(-days) * 24 * time.Hour).UnixMilli()}
	}
	members := []roster.Member{{DiskBytes: 3000 * block}, {DiskBytes: 3000 * block}, {DiskBytes: 3000 * block}, {DiskBytes: 3000 * block, Draining: true}}
	records := []object.Record{daysAgo(90, "clips/old", 1000, 0), daysAgo(3, "clips/new", 700, 0), daysAgo(1, "menus/replaced", 300, 1)}
	retained := func(bucket string) bool { return bucket == "menus" }

	f := overview.NewForecast(now, members, slices.Values(records), retained)
	if f.FloorBytes != 6000*block || f.GrowthBytesPerDay != 300*block || *f.DaysLeft != 10 {
		t.Errorf("got %+v", f)
	}
	if f := overview.NewForecast(now, members, slices.Values(records[:1]), retained); f.DaysLeft != nil {
		t.Errorf("with nothing new, %v days are left", *f.DaysLeft)
	}
}

func TestTheForecastChargesASmallVersionAWholeBlockAsTheDisksDo(t *testing.T) {
	board := object.Record{Name: "boards/north", Size: 300}
	f := overview.NewForecast(time.Now(), nil, slices.Values([]object.Record{board}), func(string) bool { return false })
	if f.FloorBytes != 3*object.BlockBytes {
		t.Errorf("its copies take %d bytes", f.FloorBytes)
	}
}
