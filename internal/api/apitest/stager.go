package apitest

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// OnlyFiles is the api.Stager of a network that is still being upgraded, and so opens no staging.
type OnlyFiles struct{ api.Staging }

// FileBytes implements api.Stager.
func (OnlyFiles) FileBytes() int64 { return object.MaxBytes }

// Hold implements api.Stager.
func (OnlyFiles) Hold(object.Name, object.StagingID, time.Duration) api.Staging { return OnlyFiles{} }

// HasEnded implements api.Stager.
func (OnlyFiles) HasEnded(context.Context, object.Name, object.StagingID) bool { return true }

// Abort implements api.Stager.
func (OnlyFiles) Abort(context.Context, object.Name, object.StagingID) (bool, error) {
	return false, nil
}

// Open implements api.Staging.
func (OnlyFiles) Open(context.Context) error {
	return object.Refuse(object.TooLarge, "a version must fit one file")
}

// Abandon implements api.Staging.
func (OnlyFiles) Abandon() {}
