package catalog

import (
	"strconv"

	"harborline.example/tidewater/internal/object"
)

// A forced recovery opens its epoch with the commands that a seat had and could not tell were committed. Each may have been
// acknowledged. Or a later leader may have called it off, and then its bytes are gone. A setting says how many there were.

func salvagedKey(epoch uint64) string { return "salvaged/" + strconv.FormatUint(epoch, 10) }

// NoteSalvaged is the command which records that so many follow the entry that opens an epoch. It must be applied by a tick.
func NoteSalvaged(epoch uint64, count int, until uint64) Command {
	return Command{Op: OpSet, ID: NewRequestID(), Until: until, Key: salvagedKey(epoch), Value: []byte(strconv.Itoa(count))}
}

// Salvaged reports whether a version was made by such a command.
func (c *Catalog) Salvaged(v object.Version) bool {
	epoch := object.Epoch(v)
	if epoch == 0 {
		return false
	}
	value, _ := c.Setting(salvagedKey(epoch))
	count, _ := strconv.ParseUint(string(value), 10, 64) // none is zero
	return v <= object.Opening(epoch)+object.Version(count)
}
