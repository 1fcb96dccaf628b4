package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
)

// deletionsAtOnce hide a commit's round trips.
const deletionsAtOnce = 256

// checkErase has a prefix in lost+found erased or left alone. No rule erases anything there, so a deletion would only hide it for ever.
func checkErase(name string, isPrefix, erases bool) error {
	mustErase := isPrefix && strings.HasPrefix(name, object.LostFound+"/")
	switch {
	case mustErase && !erases:
		return errors.New("deleting names in lost+found would hide them and free nothing; publish again those that you want, and then add --erase")
	case erases && !mustErase:
		return errors.New("--erase is for --prefix lost+found/; elsewhere, use --version or: tidewater retain")
	}
	return nil
}

// deleteUnder deletes each name under a prefix as rm would, or erases its version. It lists them all first, so it ends though publishers go on.
func (in *invocation) deleteUnder(ctx context.Context, c *client.Client, prefix string, erases bool) error {
	if !strings.Contains(prefix, "/") {
		return fmt.Errorf("--prefix takes BUCKET/PREFIX; for every name of a bucket, say %s/", prefix)
	}
	var names []listedName
	for info, err := range c.List(ctx, prefix) {
		if err != nil {
			return fmt.Errorf("%w; nothing was deleted", in.advise(err))
		}
		names = append(names, listedName{name: info.Name, version: info.Version})
	}

	bar := in.newProgress("deleting: ")
	var deleted atomic.Int64
	deletions, unfailed := errgroup.WithContext(ctx)
	deletions.SetLimit(deletionsAtOnce)
	for _, each := range names {
		if unfailed.Err() != nil {
			break
		}
		deletions.Go(func() error {
			// Another's failure doesn't call this one off, or the count would be in doubt.
			if err := each.remove(ctx, c, erases); err != nil {
				return fmt.Errorf("deleting %s: %w", each.name, in.advise(err))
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
	if erases {
		return in.say(map[string]any{"prefix": prefix, "erased": len(names)}, "erased %d files under %s", len(names), prefix)
	}
	return in.say(map[string]any{"prefix": prefix, "deleted": len(names)},
		"deleted %d names under %s; their earlier versions are kept until --version, or the bucket's retention rule or expiry, erases them", len(names), prefix)
}

// A listedName is a name and its newest version.
type listedName struct {
	name    string
	version uint64
}

func (n listedName) remove(ctx context.Context, c *client.Client, erases bool) error {
	if erases {
		return c.Release(ctx, n.name, n.version)
	}
	_, err := c.Delete(ctx, n.name)
	return err
}
