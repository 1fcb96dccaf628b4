package voting

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

func TestTheVotersTimeIsWhatAMajorityVouchFor(t *testing.T) {
	const (
		today = 1_800_000_000_000
		year  = 31_536_000_000
	)
	before := map[roster.Box]reading{"a": {UptimeMs: 5000}, "b": {UptimeMs: 5000}, "c": {UptimeMs: 5000}}
	at := func(passedMs, unixMs int64) reading { return reading{UptimeMs: 5000 + passedMs, UnixMs: unixMs} }
	sound := at(10_000, today)
	for name, scene := range map[string]struct {
		now  map[roster.Box]reading
		want catalog.Time
	}{
		"one runs fast":                    {map[roster.Box]reading{"a": at(year, today+year), "b": sound, "c": sound}, catalog.Time{ElapsedMs: 10_000, UnixMs: today}},
		"one restarted in 1970":            {map[roster.Box]reading{"a": at(-4000, 0), "b": sound, "c": sound}, catalog.Time{ElapsedMs: 10_000, UnixMs: today}},
		"one is fast, one silent":          {map[roster.Box]reading{"a": at(year, today+year), "b": sound}, catalog.Time{ElapsedMs: 10_000}},
		"one is a little slow, one silent": {map[roster.Box]reading{"a": at(10_000, today-25_000), "b": sound}, catalog.Time{ElapsedMs: 10_000, UnixMs: today}},
		"one is a little fast, one silent": {map[roster.Box]reading{"a": at(10_000, today+25_000), "b": sound}, catalog.Time{ElapsedMs: 10_000, UnixMs: today}},
		"only one answers":                 {map[roster.Box]reading{"a": sound}, catalog.Time{}},
		"every wall clock jumps":           {map[roster.Box]reading{"a": at(10_000, today+year), "b": at(10_000, today+year)}, catalog.Time{ElapsedMs: 10_000, UnixMs: today + year}},
		"the last tick is far off":         {map[roster.Box]reading{"a": at(year, today), "b": at(year, today)}, catalog.Time{ElapsedMs: MaxStep.Milliseconds(), UnixMs: today}},
	} {
		if got := agree(before, scene.now, 3, time.UnixMilli(today-500)); got != scene.want {
			t.Errorf("%s: %+v, want %+v", name, got, scene.want)
		}
	}
}

func TestANewLeaderMakesUpNoMoreThanATick(t *testing.T) {
	const elapsedMs = 70_000
	saw := func(elapsedMs, agoMs int64) voterStatus {
		return voterStatus{Clocks: reading{UptimeMs: 100_000}, Sighted: &sighting{ElapsedMs: elapsedMs, UptimeMs: 100_000 - agoMs}}
	}
	for want, statuses := range map[int64]map[roster.Box]voterStatus{
		4000:                      {"a": saw(elapsedMs, 9000), "b": saw(elapsedMs, 4000), "restarted": saw(elapsedMs, 100)},
		0:                         {"a": saw(elapsedMs, 9000), "behind": saw(elapsedMs-10_000, 19_000), "earlier build": {}},
		LedgerTick.Milliseconds(): {"a": saw(elapsedMs, 60_000), "b": saw(elapsedMs, 60_000)},
	} {
		if got := uncounted(statuses, elapsedMs, 3); got != want {
			t.Errorf("it makes up %d ms, and not %d, from %v", got, want, statuses)
		}
	}
}
