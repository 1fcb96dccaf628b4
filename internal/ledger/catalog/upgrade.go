package catalog

import (
	"cmp"
	"math"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// The builds from before release 0.1.0 ignore the entries and fields that they don't know. So a ledger that one of
// them founded is given none, and every build makes the same catalogue of it, until OpUpgrade says that none is left.

// NotUpgraded is what UpgradedAt gives until the ledger has been: a position that no version reaches.
const NotUpgraded object.Version = math.MaxUint64

// UpgradedAt is the position from which the ledger may hold what the old builds don't know. It takes no lock.
func (c *Catalog) UpgradedAt() object.Version {
	return cmp.Or(c.summary.Load().UpgradedAt, NotUpgraded)
}

// Skipped is Summary's, and cheap enough for every read.
func (c *Catalog) Skipped() bool { return c.summary.Load().Skipped }

// NewFeature names what a request uses that the old builds would get wrong, or is empty.
func (c Command) NewFeature() string {
	switch {
	case c.Op == OpStage || c.Op == OpDeploy || c.Op == OpRollback:
		return "releases"
	case c.Op == OpConfigure || c.Op == OpForget || c.Record.Origin != nil || c.Condition.Below != 0:
		return "a bucket's settings"
	case c.Record.Tags != "" || c.Op == OpSet && strings.HasPrefix(c.Key, object.TagsPrefix):
		return "tags"
	case c.Record.Encoded != object.Encoded{}:
		return "compressed forms"
	}
	return ""
}

func (s *step) upgrade(origin uint64) {
	s.UpgradedAt, s.Origin = cmp.Or(s.UpgradedAt, s.Mark.Position), cmp.Or(s.Origin, origin)
}
