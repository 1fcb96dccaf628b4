package overview

import (
	"iter"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	floorCopies = 3
	day         = 24 * time.Hour
	// growthWindow covers a week's timetable of matches and quiet days.
	growthWindow = 7 * day
	// shortestWindow stops a new network's first import from being taken for its pace.
	shortestWindow = time.Hour
)

// A Forecast says how long the disks will last. Only floor copies count: demand copies make way.
type Forecast struct {
	Versions      int   `json:"versions"`
	FloorBytes    int64 `json:"floor_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
	// GrowthBytesPerDay is the floor's, over the last week.
	GrowthBytesPerDay int64 `json:"growth_bytes_per_day"`
	// DaysLeft is nil when the floor is not growing.
	DaysLeft *float64 `json:"days_left"`
}

// NewForecast works out a Forecast from the unreleased records, oldest first.
// retained says whether a bucket has a retention rule or an expiry. There a name's new version displaces an old one,
// but only once the rule has begun to erase that name's, which may be after the disks are full.
func NewForecast(now time.Time, members []roster.Member, records iter.Seq[object.Record], retained func(bucket string) bool) Forecast {
	var f Forecast
	for _, m := range members {
		if !m.Draining {
			f.CapacityBytes += m.DiskBytes
		}
	}
	var grownBytes int64
	window := shortestWindow
	hasLostOne := map[object.Name]bool{}
	for rec := range records {
		f.FloorBytes += floorOf(rec.FileBytes())
		if rec.Name.IsPart() {
			continue // all else is counted by its version
		}
		displaces, seen := hasLostOne[rec.Name]
		if !seen && !rec.Upload.IsEncoded() && retained(rec.Name.Bucket()) {
			displaces = rec.Previous != 0 // the oldest that is kept follows one that is not
			hasLostOne[rec.Name] = displaces
		}
		if rec.Deleted {
			continue
		}
		f.Versions++
		age := now.Sub(time.UnixMilli(rec.PublishedUnixMs))
		window = max(window, min(age, growthWindow))
		if age <= growthWindow && (rec.Previous == 0 || !displaces) {
			grownBytes += floorOf(rec.Size)
		}
	}
	f.GrowthBytesPerDay = int64(float64(grownBytes) * float64(day) / float64(window))
	if f.GrowthBytesPerDay > 0 {
		f.DaysLeft = new(float64(max(f.CapacityBytes-f.FloorBytes, 0)) / float64(f.GrowthBytesPerDay))
	}
	return f
}

// floorOf is the room that the floor copies of so many bytes take.
func floorOf(bytes int64) int64 {
	return floorCopies * ((bytes + object.BlockBytes - 1) / object.BlockBytes) * object.BlockBytes
}
