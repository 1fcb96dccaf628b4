package session

import (
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/object"
)

// Two forced recoveries that know nothing of each other begin the same epoch, and give the same numbers to different versions.
// So a client that is shown anything of a recovered epoch is told which recovery's it was, in a cookie that is named by that.
// To a box of the other ledger, all that the client has seen of the epoch is then as good as given up.

const (
	// epochSuffix comes before the recovery's id in that cookie's name. Its value is the epoch's first position.
	epochSuffix = ".epoch-"
	// maxFoundings is more forced recoveries than a network has in a cookie's life. Each may cost a read of the catalogue.
	maxFoundings = 16
)

// A founding is a recovery that a client has seen the epoch of.
type founding struct {
	opening object.Version
	id      uint64
}

func parseFounding(id, opening string) (f founding, ok bool) {
	position, positionErr := strconv.ParseUint(opening, suffixBase, 64)
	number, numberErr := strconv.ParseUint(id, suffixBase, 64)
	return founding{opening: object.Version(position), id: number}, positionErr == nil && numberErr == nil
}

func (j *Jar) nameOfFounding(f founding) string {
	return CookiePrefix + j.network.mark + epochSuffix + strconv.FormatUint(f.id, suffixBase)
}

// findRivals lists the client's foundings in place of which this box's history has another.
func (j *Jar) findRivals() {
	for _, f := range j.foundings {
		if _, own := j.network.History.Founding(f.opening); own != 0 && own != f.id {
			j.rivals = append(j.rivals, f)
		}
	}
}

// isRivals reports whether a client may have seen a position in another ledger.
func (j *Jar) isRivals(position object.Version) bool {
	if len(j.rivals) == 0 {
		return false
	}
	opening, _ := j.network.History.Founding(position)
	return slices.ContainsFunc(j.rivals, func(f founding) bool { return f.opening == opening })
}

// setFoundings names the recoveries of what is shown. It ends the rivals', so it must go with the cookie of what was lost.
func (j *Jar) setFoundings() (headers []string) {
	history := j.network.History
	if history == nil || !history.Recovered() {
		return nil
	}
	for _, f := range j.rivals {
		headers = append(headers, j.nameOfFounding(f)+"="+ended+ending)
	}
	known := slices.Clip(j.foundings)
	for _, version := range j.Shown.split().eachPair {
		var f founding
		f.opening, f.id = history.Founding(version)
		if f.id != 0 && !slices.Contains(known, f) {
			known = append(known, f)
			headers = append(headers, j.set(j.nameOfFounding(f), Versions(strconv.FormatUint(uint64(f.opening), suffixBase))))
		}
	}
	return headers
}
