package tally

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFaultIsRememberedForAnHourAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var errors atomic.Uint64
		var sick atomic.Bool
		r := NewHistory(func() Counters {
			all := Traffic{Requests: errors.Load(), Errors: errors.Load()}
			return Counters{Traffic: all, Buckets: map[string]Traffic{"maps": all}}
		})
		go r.Run(t.Context(), sick.Load)

		time.Sleep(2*time.Hour + 5*time.Second)
		errors.Add(7)
		sick.Store(true)
		time.Sleep(15 * time.Second)
		sick.Store(false)
		if minute, _ := r.Recent(); minute.Errors != 7 || minute.Buckets["maps"].Errors != 7 {
			t.Errorf("at once, the last minute has %d errors", minute.Errors)
		}

		time.Sleep(20 * time.Minute)
		if minute, hour := r.Recent(); minute.Errors != 0 || len(minute.Buckets) != 0 || hour.Errors != 7 {
			t.Errorf("later, the last minute has %d errors and the hour %d", minute.Errors, hour.Errors)
		}
		if hour := r.Hour(); len(hour) != Minutes || hour[19].Errors != 7 || hour[19].Unwell != 1 || hour[18].Unwell+hour[20].Unwell != 0 {
			t.Errorf("the hour is %+v", hour)
		}

		time.Sleep(time.Hour)
		if _, hour := r.Recent(); hour.Errors != 0 || len(r.Hour()) != Minutes {
			t.Errorf("after an hour, %d errors are remembered", hour.Errors)
		}
	})
}

func TestHoursAddUpByAgeAndStayBounded(t *testing.T) {
	var sum Hour
	sum.Add(Hour{{Requests: 1}, {Requests: 2}}, 0)
	sum.Add(Hour{{Requests: 10}}, 1)
	huge := make(Hour, 5000)
	huge[0].Waits = append(make([]uint64, 5000), 1)
	sum.Add(huge, 0)
	if len(sum) != Minutes || sum[0].Requests != 1 || sum[1].Requests != 12 || len(sum[0].Waits) != 0 {
		t.Errorf("got %d minutes, beginning %+v", len(sum), sum[:2])
	}
}
