// Package expect keeps declared demand: an operator's word that some sites will want all that is under a prefix.
//
// Expectations are one setting in the ledger, and name no box. Each box of such a site surveys the catalogue for
// the pieces that it leads, leases those in placement's table, and fetches what it lacks. Nothing is handed on or
// asked of another box: after any loss or change, the next survey finds what is missing.
// Like the rest of placement, it may be wrong or stopped without harming a promise.
package expect

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// An Expectation says that the sites which match a glob will want every name that begins with a prefix.
type Expectation struct {
	Prefix string `json:"prefix"`
	Sites  string `json:"sites"`
	// Until is zero for one that lasts until it is withdrawn.
	Until time.Time `json:"until,omitzero"`
	// DeclaredBytes is the room that it needed when it was declared, and that each site was then found to have.
	DeclaredBytes int64 `json:"declared_bytes"`
	// Check grows whenever someone wants the sites to hash their copies again.
	Check int64 `json:"check"`
}

// Is reports whether an expectation was declared with a prefix and a glob. An empty one stands for any.
func (e Expectation) Is(prefix, glob string) bool {
	return (prefix == "" || e.Prefix == prefix) && (glob == "" || e.Sites == glob)
}

func (e Expectation) isFor(site roster.Site) bool {
	matches, _ := path.Match(e.Sites, string(site)) // the glob was checked as it was declared
	return matches
}

// SitesIn lists the sites that an expectation is for.
func (e Expectation) SitesIn(members *roster.Roster) []roster.Site {
	return slices.DeleteFunc(slices.Clone(members.Sites()), func(site roster.Site) bool { return !e.isFor(site) })
}

// standing gives the expectations in a setting that have not lapsed.
func standing(setting []byte, now time.Time) (all []Expectation, _ error) {
	if len(setting) == 0 {
		return nil, nil
	}
	err := json.Unmarshal(setting, &all)
	if err != nil {
		return nil, fmt.Errorf("decode the expectations: %w", err)
	}
	return withoutLapsed(all, now), nil
}

func withoutLapsed(all []Expectation, now time.Time) []Expectation {
	return slices.DeleteFunc(slices.Clone(all), func(e Expectation) bool { return !e.Until.IsZero() && !now.Before(e.Until) })
}

// declaredAt gives the prefixes that a site expects, with their DeclaredBytes.
func declaredAt(site roster.Site, all []Expectation) map[string]int64 {
	sizes := map[string]int64{}
	for _, e := range all {
		if e.isFor(site) {
			sizes[e.Prefix] = max(sizes[e.Prefix], e.DeclaredBytes)
		}
	}
	return sizes
}

// checksAt gives, for each prefix that a site expects, the latest Check that covers it.
func checksAt(site roster.Site, all []Expectation) map[string]int64 {
	checks := map[string]int64{}
	for prefix := range declaredAt(site, all) {
		for _, e := range all {
			if strings.HasPrefix(prefix, e.Prefix) && e.isFor(site) {
				checks[prefix] = max(checks[prefix], e.Check)
			}
		}
	}
	return checks
}

// nextCheck is above that of every expectation. It is the date in milliseconds if it can be, so that it is above those that have ended too.
func nextCheck(all []Expectation, now time.Time) int64 {
	check := now.UnixMilli()
	for _, e := range all {
		check = max(check, e.Check+1)
	}
	return check
}

// sizeOfUnion adds up prefixes' sizes. Those that lie under another count only as far as they are together the larger.
func sizeOfUnion(sizes map[string]int64) (bytes int64) {
	prefixes := slices.Sorted(maps.Keys(sizes))
	for len(prefixes) > 0 {
		outer := prefixes[0]
		inner := map[string]int64{}
		for prefixes = prefixes[1:]; len(prefixes) > 0 && strings.HasPrefix(prefixes[0], outer); prefixes = prefixes[1:] {
			inner[prefixes[0]] = sizes[prefixes[0]]
		}
		bytes += max(sizes[outer], sizeOfUnion(inner))
	}
	return bytes
}
