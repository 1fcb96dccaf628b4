package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// deleteUnder deletes each name under a prefix as rm would, or erases its version. It lists them all first, so it ends though
// publishers go on, and again afterwards.
func (in *invocation) deleteUnder(ctx context.Context, prefix string, erases bool) error {
	if !strings.Contains(prefix, "/") {
		return fmt.Errorf("--prefix takes BUCKET/PREFIX; for every name of a bucket, say %s/", prefix)
	}
	if err := in.keepToOwnAddresses(ctx); err != nil {
		return fmt.Errorf("%w; nothing was deleted", in.advise(err))
	}
	c, err := in.client()
	if err != nil {
		return err
	}
	if err := c.GiveUp(ctx); err != nil { // or a name that is not listed might come afterwards
		return fmt.Errorf("%w; nothing was deleted", in.advise(err))
	}
	names, err := listCurrent(ctx, c, prefix)
	if err == nil && len(names) == 0 {
		_, err = object.ParsePrefix(prefix, namesAt(ctx, c))
	}
	if err != nil {
		return fmt.Errorf("%w; nothing was deleted", in.advise(err))
	}
	if err := in.removeEach(ctx, c, names, erases); err != nil {
		return err
	}
	if err := checkGone(ctx, c, prefix, names); err != nil {
		return fmt.Errorf("%w\nEach of %d deletions was acknowledged; run it again to be sure", in.advise(err), len(names))
	}
	if erases {
		return in.say(map[string]any{"prefix": prefix, "erased": len(names)}, "erased %d files under %s", len(names), prefix)
	}
	return in.say(map[string]any{"prefix": prefix, "deleted": len(names)},
		"deleted %d names under %s; their earlier versions are kept until --version, or the bucket's retention rule or expiry, erases them", len(names), prefix)
}

// listCurrent lists all that had been acknowledged under a prefix before the call. What a recovery gave up is not there to delete.
func listCurrent(ctx context.Context, c *client.Client, prefix string) (names []listedName, _ error) {
	for info, err := range c.ListWithQueries(ctx, prefix) {
		if errors.Is(err, client.ErrUnconfirmed) {
			break
		}
		if err != nil {
			return nil, err
		}
		names = append(names, listedName{name: info.Name, version: info.Version})
	}
	return names, nil
}

// namesAt is object.ParsePrefix's hasNames for a network. A listing that fails shows none, and so leads to a refusal.
func namesAt(ctx context.Context, c *client.Client) func(string) bool {
	return func(prefix string) bool {
		for _, err := range c.List(ctx, prefix) {
			return err == nil
		}
		return false
	}
}

// checkGone fails if any of some versions is still listed. Both lists are in order of name.
func checkGone(ctx context.Context, c *client.Client, prefix string, removed []listedName) error {
	if len(removed) == 0 {
		return nil
	}
	left, err := listCurrent(ctx, c, prefix)
	for _, n := range left {
		at, wasListed := slices.BinarySearchFunc(removed, n.name, func(other listedName, name string) int { return strings.Compare(other.name, name) })
		if wasListed && removed[at] == n {
			return fmt.Errorf("%s is still there", n.name)
		}
	}
	return err
}

func (in *invocation) removeEach(ctx context.Context, c *client.Client, names []listedName, erases bool) error {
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
	return nil
}

// A listedName is a name and its newest version.
type listedName struct {
	name    string
	version uint64
}

func (n listedName) remove(ctx context.Context, c *client.Client, erases bool) error {
	if err := checkPathArrives(ctx, c, n.name); err != nil {
		return err
	}
	if erases {
		return c.Release(ctx, n.name, n.version)
	}
	_, err := c.Delete(ctx, n.name)
	return err
}

// checkPathArrives fails if a proxy would merge a name's slashes, and so have another name deleted.
func checkPathArrives(ctx context.Context, c *client.Client, name string) error {
	if !strings.Contains(name, "//") {
		return nil
	}
	for _, err := range c.Versions(ctx, name) {
		if !errors.Is(err, client.ErrUnconfirmed) {
			return err
		}
	}
	return nil
}
