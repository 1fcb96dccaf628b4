// Package build says which build of the program this is.
package build

import (
	"runtime/debug"
	"strings"
)

// Unnumbered is the version of every build that has none of its own.
const Unnumbered = "devel"

// release is set by the linker, and only for a release: see deploy/release.
var release string

// Version is a release's number and commit, such as 0.1.0+1a2b3c4. For any other build it is
// what the Go tool made of the repository's tags, or Unnumbered.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version[1:]
	}
	return Unnumbered
}
