package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
)

func get(in *invocation) *cobra.Command {
	var opts client.ReadOptions
	var minVersion uint64
	cmd := &cobra.Command{
		Use:     "get BUCKET/KEY [FILE]",
		Short:   "Read an object into a file, or to standard output",
		Example: "  tidewater get demo/hello.txt\n  tidewater get maps/central.png central.png --box s2",
		Args:    arguments(1, 2),
	}
	cmd.Flags().Uint64Var(&opts.Version, "version", 0, "read exactly this version")
	cmd.Flags().Uint64Var(&minVersion, "min-version", 0, "read this version or a newer one")
	cmd.Flags().StringVar(&opts.Signature, "signature", "", "for a private bucket: what 'tidewater sign' printed")
	cmd.MarkFlagsMutuallyExclusive("version", "min-version")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := in.client()
		if err != nil {
			return err
		}
		name := args[0]
		bar := in.newProgress("")
		c.Remember(name, minVersion)
		opts.Progress = bar.update
		var info client.Info
		if len(args) == 2 && args[1] != "-" && !leadsTo(args[1], in.out) {
			info, err = download(cmd, c, name, args[1], opts)
		} else {
			var body []byte
			body, info, err = c.Get(cmd.Context(), name, opts)
			if err == nil {
				bar.end()
				_, err = in.out.Write(body)
			}
			in.out = in.errOut // standard output is the object's
		}
		bar.end()
		if err != nil {
			return in.advise(err)
		}
		stale := ""
		if info.Stale {
			stale = "; there may be a newer version that the box can't reach"
		}
		return in.say(info, "read version %d of %s (%s, source: %s)%s", info.Version, info.Name, size(info.Bytes), info.Source, stale)
	}
	return cmd
}

func download(cmd *cobra.Command, c *client.Client, name, to string, opts client.ReadOptions) (client.Info, error) {
	switch existing, err := os.Stat(to); {
	case err == nil && existing.IsDir():
		to = filepath.Join(to, path.Base(name))
	case err == nil && !existing.Mode().IsRegular(): // such as /dev/null, which a rename would replace
		body, info, err := c.Get(cmd.Context(), name, opts)
		if err != nil {
			return info, err
		}
		return info, os.WriteFile(to, body, 0o666)
	}
	return c.Download(cmd.Context(), name, to, opts)
}

// leadsTo reports whether a path, such as /dev/stdout, names the file behind a stream. To replace that would lose what else is written to it.
func leadsTo(path string, stream io.Writer) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

func ls(in *invocation) *cobra.Command {
	var versions bool
	cmd := &cobra.Command{Use: "ls [PREFIX]", Short: "List objects, or one name's versions", Args: arguments(0, 1)}
	cmd.Flags().BoolVar(&versions, "versions", false, "list every version of one name")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := in.client()
		if err != nil {
			return err
		}
		prefix := strings.Join(args, "")
		listing := c.List(cmd.Context(), prefix)
		if versions {
			listing = c.Versions(cmd.Context(), prefix)
		}
		found := []client.Info{}
		var stale error
		for info, err := range listing {
			if errors.Is(err, client.ErrStale) {
				stale = in.advise(err)
				break
			}
			if err != nil {
				return in.advise(err)
			}
			found = append(found, info)
		}
		if stale != nil && len(found) == 0 {
			return stale
		}
		if len(found) == 0 && !versions && strings.Contains(prefix, "/") {
			if _, err := object.ParsePrefix(prefix, namesAt(cmd.Context(), c)); err != nil {
				return err
			}
		}
		err = in.show(found, func(w io.Writer) {
			if len(found) == 0 {
				fmt.Fprintln(in.errOut, "nothing is there; publish with: tidewater put BUCKET/KEY FILE")
				return
			}
			fmt.Fprintln(w, "VERSION\tSIZE\tPUBLISHED\tNAME")
			for _, info := range found {
				bytes := size(info.Bytes)
				if info.Deleted {
					bytes = "deleted"
				}
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", info.Version, bytes, info.Published.Local().Format(time.DateTime), info.Name)
			}
		})
		return errors.Join(err, stale)
	}
	return cmd
}

func rm(in *invocation) *cobra.Command {
	var version uint64
	cmd := &cobra.Command{Use: "rm BUCKET/KEY", Short: "Delete a name, or erase one version for good", Args: arguments(1, 1)}
	cmd.Long = cmd.Short + ".\nAn object from the bucket's origin stays deleted until a purge covers it. To have it fetched anew, use purge alone."
	cmd.Flags().Uint64Var(&version, "version", 0, "erase this version, which frees its disk and can't be undone")
	isPrefix := cmd.Flags().Bool("prefix", false, "delete every name that begins with the argument, and say how many")
	erases := cmd.Flags().Bool("erase", false, "with --prefix lost+found/, erase those files, which can't be undone")
	cmd.MarkFlagsMutuallyExclusive("version", "prefix")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name := args[0]
		if err := checkErase(name, *isPrefix, *erases); err != nil {
			return err
		}
		if *isPrefix {
			return in.deleteUnder(cmd.Context(), name, *erases)
		}
		c, err := in.client()
		if err != nil {
			return err
		}
		if err := checkPathArrives(cmd.Context(), c, name); err != nil {
			return in.advise(err)
		}
		if cmd.Flags().Changed("version") {
			if err := c.Release(cmd.Context(), name, version); err != nil {
				return in.advise(err)
			}
			return in.say(map[string]any{"name": name, "released": version},
				"erased version %d of %s; if it was the newest, the name is now deleted, since no earlier version takes its place", version, name)
		}
		deletion, err := in.deleteIfThere(cmd.Context(), c, name)
		if errors.Is(err, client.ErrConditionFailed) {
			return fmt.Errorf("there is no %s to delete; see: tidewater ls", name)
		}
		if err != nil {
			return in.advise(err)
		}
		return in.say(map[string]any{"name": name, "deleted": true, "version": deletion},
			"deleted %s at version %d; its earlier versions are kept until --version, or the bucket's retention rule or expiry, erases them", name, deletion)
	}
	return cmd
}

// deleteIfThere leaves it to the ledger to say that a name doesn't exist, since a plain deletion of a mistyped one would succeed.
// That condition waits for the bucket's origin, and a takedown must not fail because that is down.
func (in *invocation) deleteIfThere(ctx context.Context, c *client.Client, name string) (uint64, error) {
	deletion, err := c.DeleteExisting(ctx, name)
	untested, isRefused := errors.AsType[*client.Refusal](err)
	if !isRefused || !errors.Is(err, client.ErrUnsure) {
		return deletion, err
	}
	fmt.Fprintf(in.errOut, "warning: deleting %s without knowing that it exists: %v\n", name, untested)
	deletion, again := c.Delete(ctx, name)
	if again != nil {
		return 0, err // the first may yet happen, whatever became of the second
	}
	return deletion, nil
}
