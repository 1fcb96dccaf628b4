package catalog

import "strconv"

// A recovery or a restore may have given up the order that lifted a rule, raised a quota, or deployed a staged file.
// So its epoch opens with a hold: until an operator ends that, a version is released only if somebody asks for that.

// HoldKey is the setting that is present during a hold. Its value is the epoch that began it.
const HoldKey = "releases-held"

// HoldReleases is the command that begins a hold. It must be applied by a tick.
func HoldReleases(epoch, until uint64) Command {
	return Command{Op: OpSet, ID: NewRequestID(), Until: until, Key: HoldKey, Value: strconv.AppendUint(nil, epoch, 10)}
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
