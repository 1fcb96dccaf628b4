package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/client"
)

// deletionsAtOnce hide a commit's round trips.
const deletionsAtOnce = 256

// deleteUnder deletes each name under a prefix as rm would. It lists them all first, so it ends though publishers go on.
func (in *invocation) deleteUnder(ctx context.Context, c *client.Client, prefix string) error {
	if !strings.Contains(prefix, "/") {
		return fmt.Errorf("--prefix takes BUCKET/PREFIX; for every name of a bucket, say %s/", prefix)
	}
	var names []string
	for info, err := range c.List(ctx, prefix) {
		if err != nil {
			return fmt.Errorf("%w; nothing was deleted", in.advise(err))
		}
		names = append(names, info.Name)
	}

	bar := in.newProgress("deleting: ")
	var deleted atomic.Int64
	deletions, unfailed := errgroup.WithContext(ctx)
	deletions.SetLimit(deletionsAtOnce)
	for _, name := range names {
		if unfailed.Err() != nil {
			break
		}
		deletions.Go(func() error {
			// Another's failure doesn't call this one off, or the count would be in doubt.
			if _, err := c.Delete(ctx, name); err != nil {
				return fmt.Errorf("deleting %s: %w", name, in.advise(err))
			}
			bar.count(int(deleted.Add(1)), len(names))
			return nil
		})
	}
	err := errors.Join(deletions.Wait(), ctx.Err())
	bar.end()
	if err != nil {
		return fmt.Errorf("%w\nAt least %d of %d names were deleted; run it again for the rest", err, deleted.Load(), len(names))
	}
	return in.say(map[string]any{"prefix": prefix, "deleted": len(names)},
		"deleted %d names under %s; their earlier versions are kept until --version, or the bucket's retention rule or expiry, erases them", len(names), prefix)
}
