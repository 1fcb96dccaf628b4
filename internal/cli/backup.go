package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/custody/backup"
)

// mostFailuresNamed is how many versions an error names.
const mostFailuresNamed = 20

func takeBackup(in *invocation) *cobra.Command {
	var verify bool
	cmd := &cobra.Command{
		Use:   "backup FOLDER | s3://BUCKET/PREFIX",
		Short: "Copy the ledger, and every version that the backup there lacks",
		Long: `Copy the ledger, with all settings and releases, and every kept version that is not there yet. It needs an admin token, and a trusted
box's admin port. It is safe to interrupt, and to run under load. For S3 it reads AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL.
A backup has the bytes of private buckets, and none of the network's keys. So also keep a copy of a trusted box's credentials, somewhere else.`,
		Example: "  tidewater backup /mnt/backups/tidewater\n  tidewater backup s3://backups/tidewater",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			store, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			progress := in.newProgress("")
			r, err := backup.Take(cmd.Context(), in.newAdminPorts(), store, backup.Options{Verify: verify, Progress: progress.update})
			progress.end()
			if err != nil {
				return in.adviseOnTransfer(cmd, err)
			}
			result := map[string]any{
				"snapshot": r.Snapshot.Name, "position": r.Snapshot.Position, "versions": r.Files, "bytes": r.Bytes,
				"new_files": r.NewFiles, "new_bytes": r.NewBytes, "mended": r.Mended, "lacking": len(r.Lacking), "damaged": len(r.Damaged),
			}
			err = in.show(result, func(w io.Writer) {
				fmt.Fprintf(w, "snapshot %s has %d versions, %s; copied %d new files, %s\n", r.Snapshot.Name, r.Files, size(r.Bytes), r.NewFiles, size(r.NewBytes))
				if r.Mended > 0 {
					fmt.Fprintf(w, "%d files of the backup were damaged, and have been replaced\n", r.Mended)
				}
			})
			return cmp.Or(DescribeFailures("the backup is partial, since these versions could not be read", r.Lacking), describeDamage(r.Damaged), err)
		},
	}
	// Finds rot in the backup while the network can still mend it. Off, since it reads the whole backup, where a run otherwise reads none of it.
	// Turn it on now and then, as once a month: journal/backup.md.
	cmd.Flags().BoolVar(&verify, "verify", false, "also read what the backup has already, and replace whatever is damaged")
	return cmd
}

// Restore makes the command that puts a backup's files into a running network, or checks them. If restoreLedger
// reports that it has done the other half of a restore, on a stopped box, there is nothing more to do.
func Restore(devDir string, restoreLedger func(*cobra.Command, backup.Store, string) (done bool, _ error)) *cobra.Command {
	var snapshot string
	var check bool
	in := &invocation{devDir: devDir}
	cmd := &cobra.Command{
		Use:  "restore FOLDER | s3://BUCKET/PREFIX",
		Args: arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			in.out = cmd.OutOrStdout()
			in.errOut = cmd.ErrOrStderr()
			store, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			if check {
				return in.checkBackup(cmd, store, snapshot)
			}
			if done, err := restoreLedger(cmd, store, snapshot); done || err != nil {
				return err
			}
			if snapshot != "" {
				return errors.New("--snapshot goes with --data or --check; a running network is given whatever it lacks, from any snapshot")
			}
			return in.restoreFiles(cmd, store)
		},
	}
	in.addFlags(cmd)
	cmd.Flags().BoolVar(&check, "check", false, "only read the whole backup, and check it; this needs no network")
	cmd.Flags().StringVar(&snapshot, "snapshot", "", "the `name` of a file in the backup's snapshots/ (default: the newest)")
	return cmd
}

func (in *invocation) checkBackup(cmd *cobra.Command, store backup.Store, name string) error {
	s, err := backup.Find(cmd.Context(), store, name)
	if err != nil {
		return err
	}
	progress := in.newProgress("")
	v, err := backup.Check(cmd.Context(), store, s, progress.update)
	progress.end()
	err = cmp.Or(err, DescribeFailures("snapshot "+s.Name+" can't give these versions back", v.Bad), describeDamage(v.Damaged))
	if err != nil {
		return err
	}
	return in.say(map[string]any{"snapshot": s.Name, "versions": v.Files}, "snapshot %s is sound, with %d versions", s.Name, v.Files)
}

func (in *invocation) restoreFiles(cmd *cobra.Command, store backup.Store) error {
	if err := in.findNetwork(); err != nil {
		return fmt.Errorf("%w\nTo restore the ledger onto a stopped box, give --credentials and --data", err)
	}
	progress := in.newProgress("")
	r, err := backup.RestoreFiles(cmd.Context(), store, in.newAdminPorts(), progress.update)
	progress.end()
	if err != nil {
		return in.adviseOnTransfer(cmd, err)
	}
	err = in.show(map[string]any{"versions": r.Files, "bytes": r.Bytes, "short": len(r.Short)}, func(w io.Writer) {
		fmt.Fprintf(w, "restored %d versions, %s\n", r.Files, size(r.Bytes))
		if len(r.Short) == 0 {
			fmt.Fprintln(w, "every version is on three boxes in two sites")
		}
	})
	return cmp.Or(DescribeFailures("these versions are still short of their floor", r.Short), err)
}

func (in *invocation) adviseOnTransfer(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil {
		return errors.New("interrupted; run it again, and it goes on from what has been copied")
	}
	return in.advise(err)
}

// describeDamage is an error that names the first few of some blobs. It is nil if there are none.
func describeDamage(blobs []string) error {
	if len(blobs) == 0 {
		return nil
	}
	named := strings.Join(blobs[:min(len(blobs), mostFailuresNamed)], "\n  ")
	return fmt.Errorf("the newest snapshot is sound, but these files of earlier ones are damaged (%d in all); replace them from another copy, or remove them:\n  %s", len(blobs), named)
}

// DescribeFailures is an error that names the first few versions, and why each failed. It is nil if there are none.
func DescribeFailures(heading string, failures []backup.Failure) error {
	if len(failures) == 0 {
		return nil
	}
	slices.SortFunc(failures, func(a, b backup.Failure) int { return cmp.Compare(a.Version, b.Version) })
	lines := []string{fmt.Sprintf("%s (%d in all):", heading, len(failures))}
	for _, f := range failures[:min(len(failures), mostFailuresNamed)] {
		lines = append(lines, fmt.Sprintf("  %q, version %d: %v", f.Name, f.Version, f.Err))
	}
	return errors.New(strings.Join(lines, "\n"))
}
