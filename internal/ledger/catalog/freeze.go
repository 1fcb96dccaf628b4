package catalog

import (
	"bytes"
	"strconv"
)

// A recovery or a restore may have given up the order that lifted a rule, raised a quota, or deployed a staged file.
// So its epoch opens with a freeze: until an operator ends that, a version is erased only if somebody asks for that.

// FreezeKey is the setting that is present during a freeze. Its value is the epoch that began it, and then perhaps inDoubt.
const FreezeKey = "releases-held"

// inDoubt marks the freeze of a recovery that may have given up something that was acknowledged.
const inDoubt = " in doubt"

// FreezeErasures is the command that begins a freeze. It must be applied by a tick.
func FreezeErasures(epoch, until uint64) Command {
	return Command{Op: OpSet, ID: NewRequestID(), Until: until, Key: FreezeKey, Value: strconv.AppendUint(nil, epoch, 10)}
}

// FreezeInDoubt is FreezeErasures for such a recovery.
func FreezeInDoubt(epoch, until uint64) Command {
	c := FreezeErasures(epoch, until)
	c.Value = append(c.Value, inDoubt...)
	return c
}

// IsInDoubt reports whether there is a freeze of that kind.
func (c *Catalog) IsInDoubt() bool {
	value, _ := c.Setting(FreezeKey)
	return bytes.HasSuffix(value, []byte(inDoubt))
}

// ErasuresFrozen reports whether there is a freeze.
func (c *Catalog) ErasuresFrozen() bool {
	_, held := c.Setting(FreezeKey)
	return held
}

// erasuresFrozen is ErasuresFrozen for the entry at hand. Before Format4 only the leader's rules heed a freeze. A fork's alarm is one too.
func (s *step) erasuresFrozen() bool {
	return s.Format >= Format4 && (s.Get(settings, FreezeKey) != nil || s.alarm() != "")
}
