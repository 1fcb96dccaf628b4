package catalog

import (
	"bytes"
	"strconv"
)

// A recovery or a restore may have given up the order that lifted a rule, raised a quota, or deployed a staged file.
// So its epoch opens with a hold: until an operator ends that, a version is released only if somebody asks for that.

// HoldKey is the setting that is present during a hold. Its value is the epoch that began it, and then perhaps inDoubt.
const HoldKey = "releases-held"

// inDoubt marks the hold of a recovery that may have given up something that was acknowledged.
const inDoubt = " in doubt"

// HoldReleases is the command that begins a hold. It must be applied by a tick.
func HoldReleases(epoch, until uint64) Command {
	return Command{Op: OpSet, ID: NewRequestID(), Until: until, Key: HoldKey, Value: strconv.AppendUint(nil, epoch, 10)}
}

// HoldInDoubt is HoldReleases for such a recovery.
func HoldInDoubt(epoch, until uint64) Command {
	c := HoldReleases(epoch, until)
	c.Value = append(c.Value, inDoubt...)
	return c
}

// IsInDoubt reports whether there is a hold of that kind.
func (c *Catalog) IsInDoubt() bool {
	value, _ := c.Setting(HoldKey)
	return bytes.HasSuffix(value, []byte(inDoubt))
}

// ReleasesHeld reports whether there is a hold.
func (c *Catalog) ReleasesHeld() bool {
	_, held := c.Setting(HoldKey)
	return held
}

// releasesHeld is ReleasesHeld for the entry at hand. Before Format4 only the leader's rules heed a hold. A fork's alarm is one too.
func (s *step) releasesHeld() bool {
	return s.Format >= Format4 && (s.Get(settings, HoldKey) != nil || s.alarm() != "")
}
