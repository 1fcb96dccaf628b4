package peer

import "embed"

// KindsSource has the files that define the kinds, from which the lab names them in its reports.
// The linker leaves it out of a box.
//
//go:embed kinds*.go
var KindsSource embed.FS
