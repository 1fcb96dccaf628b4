package large

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A Census answers for large versions too, by asking about their parts: whatever holds of one part
// holds of its version. It implements api.Census and api.TrustedHolders.
type Census struct {
	Lookup         func(object.Version) (object.Record, bool)
	Files          api.Census
	TrustedHolders api.TrustedHolders
}

// BelowFloor implements api.Census.
func (c Census) BelowFloor(ctx context.Context, versions []object.Version) map[object.Version]bool {
	return c.ask(ctx, versions, c.Files.BelowFloor)
}

// BelowFloorOfMany implements api.Census.
func (c Census) BelowFloorOfMany(ctx context.Context, versions []object.Version) map[object.Version]bool {
	return c.ask(ctx, versions, c.Files.BelowFloorOfMany)
}

// Unreachable implements api.Census.
func (c Census) Unreachable(ctx context.Context, versions []object.Version) map[object.Version]bool {
	return c.ask(ctx, versions, c.Files.Unreachable)
}

// Withheld implements api.TrustedHolders.
func (c Census) Withheld(ctx context.Context, versions []object.Version) map[object.Version]bool {
	return c.ask(ctx, versions, c.TrustedHolders.Withheld)
}

type question func(context.Context, []object.Version) map[object.Version]bool

func (c Census) ask(ctx context.Context, versions []object.Version, aboutFiles question) map[object.Version]bool {
	var files []object.Version
	partsOf := map[object.Version][]object.Version{}
	for _, v := range versions {
		if rec, _ := c.Lookup(v); rec.IsLarge() {
			partsOf[v] = slices.Collect(rec.Files(object.Plain))
			files = append(files, partsOf[v]...)
		} else {
			files = append(files, v)
		}
	}
	found := aboutFiles(ctx, files)
	for v, parts := range partsOf {
		if slices.ContainsFunc(parts, func(part object.Version) bool { return found[part] }) {
			found[v] = true
		}
		for _, part := range parts {
			delete(found, part)
		}
	}
	return found
}
