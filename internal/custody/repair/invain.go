package repair

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// After a restore of the ledger every holder lacks every version, until the bytes are sent. To ask about them all every few
// seconds would take the processors that the restore needs. So searches that are in vain rest, the longer the more is missing.

const (
	// restPerVersion is about twenty times what it costs the boxes to ask about one.
	restPerVersion = 2 * time.Millisecond
	// longestRest bounds how late a disk is noticed that has come back with its copies.
	longestRest = 10 * time.Minute
)

// errInVain ends a pass in which every holder has said that it lacks every version that this box does.
var errInVain = fmt.Errorf("%w, and all of its holders have said so", errNoSource)

func restFor(versions int) time.Duration {
	return min(time.Duration(versions)*restPerVersion, longestRest)
}

// isNowhere reports whether every holder has answered that it has nothing of a version.
func (rp *Repairer) isNowhere(c wantedCopy) bool {
	return len(c.have)+len(c.unsure)+len(c.silent) == 0 && !slices.ContainsFunc(c.Holders, rp.isOutOfReach)
}

// restLocked goes by all that the box lacks, since each copyset may have only a little of that.
func (rp *Repairer) restLocked() time.Duration {
	lacks := 0
	for _, h := range rp.unsettled {
		lacks += h.lacks
	}
	return restFor(lacks)
}

// dueForSearch lists the missing versions, but for those that are known to be lost, unless they have had their rest since lostSought.
func (rp *Repairer) dueForSearch(lostSought *time.Time) []object.Version {
	versions := rp.losses.versions()
	unsettled := slices.DeleteFunc(slices.Clone(versions), rp.losses.isLost)
	if time.Since(*lostSought) < restFor(len(versions)-len(unsettled)) {
		return unsettled
	}
	*lostSought = time.Now()
	return versions
}
