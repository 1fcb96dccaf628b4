package service

import (
	"bytes"
	"context"
	"io"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
)

// maxChecks bounds the modules that are held in memory on their way in.
const maxChecks = 4

// checkWait bounds the wait for a turn to be checked, and the check.
const checkWait = time.Minute

// Checked wraps a Publisher so that a service is refused, with the reason, unless it could run.
func (s *Services) Checked(next api.Publisher) api.Publisher {
	return &checked{Publisher: next, services: s, checks: make(slots, maxChecks)}
}

type checked struct {
	api.Publisher
	services *Services
	checks   slots
}

func (c *checked) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	if !isService(u.Name) {
		return c.Publisher.Publish(ctx, u)
	}
	select {
	case c.checks <- struct{}{}:
		defer c.checks.free()
	case <-time.After(checkWait):
		return object.Record{}, object.Refuse(object.NotNow, "this box is busy checking other services; try again")
	}
	module, err := io.ReadAll(io.LimitReader(u.Body, guest.MaxModuleBytes+1))
	if err != nil {
		return object.Record{}, err
	}
	if len(module) > guest.MaxModuleBytes {
		return object.Record{}, object.Refuse(object.TooLarge, "a service may have at most %d bytes", guest.MaxModuleBytes)
	}
	checking, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	if err := c.services.sandbox.Check(checking, module); err != nil {
		return object.Record{}, err
	}
	u.Body = bytes.NewReader(module)
	return c.Publisher.Publish(ctx, u)
}
