package diagnosis

import (
	"cmp"
	"maps"
	"slices"

	"golang.org/x/mod/semver"

	"harborline.example/tidewater/internal/roster"
)

// A Rollout is which boxes run which version of the program.
type Rollout struct {
	// Versions has the newest first. The boxes of all the others are what is left of an upgrade.
	Versions []Running `json:"versions"`
	// Unknown is the boxes that have not answered.
	Unknown []roster.Box `json:"unknown,omitempty"`
}

// Running is a version and its boxes. The version is empty for those that report none.
type Running struct {
	Version string       `json:"version"`
	Boxes   []roster.Box `json:"boxes"`
	// oldestS is the longest that any of them has been up.
	oldestS int64
}

// Versions sorts boxes by what they run. Of two builds of one release, the newer is the one that appeared later.
func Versions(boxes []Box) Rollout {
	var r Rollout
	by := map[string]Running{}
	for _, b := range boxes {
		if b.Health == nil {
			r.Unknown = append(r.Unknown, b.Name)
			continue
		}
		v := b.Health.Version
		by[v] = Running{Version: v, Boxes: append(by[v].Boxes, b.Name), oldestS: max(by[v].oldestS, b.Health.UptimeS)}
	}
	r.Versions = slices.SortedFunc(maps.Values(by), func(a, b Running) int {
		return cmp.Or(
			cmp.Compare(min(len(b.Version), 1), min(len(a.Version), 1)), // those that report no version come last
			semver.Compare("v"+b.Version, "v"+a.Version),
			cmp.Compare(a.oldestS, b.oldestS),
			cmp.Compare(a.Version, b.Version),
		)
	})
	return r
}
