package peer

import _ "embed"

// KindsSource is the text of kinds.go, from which the lab names the kinds in its reports.
// The linker leaves it out of a box.
//
//go:embed kinds.go
var KindsSource string
