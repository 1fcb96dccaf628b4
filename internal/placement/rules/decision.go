package rules

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

// A Rule is one of the things that a copy can decide to do.
type Rule string

const (
	Clone    Rule = "clone"    // keep bytes that a read brought here
	Ahead    Rule = "ahead"    // fetch bytes before anyone here has asked
	Migrate  Rule = "migrate"  // move toward the demand
	Dissolve Rule = "dissolve" // let go
)

// A Decision is a rule that fired, kept so that an operator can ask why.
type Decision struct {
	At      time.Time      `json:"at"`
	Rule    Rule           `json:"rule"`
	Name    object.Name    `json:"name"`
	Version object.Version `json:"version"`
	Reason  string         `json:"reason"`
}
