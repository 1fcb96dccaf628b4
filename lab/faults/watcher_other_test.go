//go:build !linux

package faults

import (
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// Only Linux gives one order for the changes to many folders. Elsewhere the change log stays empty, and the looks are all that there is.
type watcher struct{}

func newWatcher(*testing.T) *watcher      { return nil }
func (*watcher) watch(*harness.Box) bool  { return false }
func (*watcher) events() ([]event, error) { return nil, nil }
