package main

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/cli"
	"harborline.example/tidewater/internal/custody/backup"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// A restorer puts a backup's ledger on a stopped box.
type restorer struct {
	recoverer
	partial bool
}

func newRestoreCommand() *cobra.Command {
	var r restorer
	cmd := cli.Restore(defaultDevDir, r.restoreLedger)
	cmd.Short = "Bring a network back from a backup, or only the versions that it has lost"
	cmd.Long = `A restore has two steps. Read docs/guides/recovery.md first.

With --credentials and --data, on one stopped, trusted box: take the backup's ledger, and anything later that a box in reach has,
and open a new epoch. Without --force it only shows what it would do.

Without them, once the boxes run: send the bytes of each version whose floor is not whole. That can be interrupted and repeated,
and is all that a network needs which still has its ledger.`
	cmd.Example = `  tidewater restore /mnt/backups/tidewater --credentials /etc/tidewater --data /var/lib/tidewater --force
  tidewater restore /mnt/backups/tidewater
  tidewater restore /mnt/backups/tidewater --check`
	r.addFlags(cmd)
	// Restores what there is of a backup that lacks files. Off, since those versions come back with no bytes. Turn it on if no
	// other snapshot is whole. The gain was not measured: journal/backup.md.
	cmd.Flags().BoolVar(&r.partial, "partial", false, "go ahead though the backup lacks some versions' bytes")
	cmd.MarkFlagsRequiredTogether("credentials", "data")
	cmd.MarkFlagsMutuallyExclusive("check", "data")
	return cmd
}

func (r *restorer) restoreLedger(cmd *cobra.Command, store backup.Store, name string) (done bool, _ error) {
	if r.cfg.DataDir == "" {
		for _, flag := range []string{"force", "give-up", "epoch", "proxy", "partial"} {
			if cmd.Flags().Changed(flag) {
				return false, fmt.Errorf("--%s is for the first step, and so needs --credentials and --data", flag)
			}
		}
		return false, nil
	}
	ctx := cmd.Context()
	out := cmd.OutOrStdout()
	if err := r.becomeOwner(); err != nil {
		return true, err
	}
	seen, err := backup.Snapshots(ctx, store) // first, so that it has none that Find has not weighed
	if err != nil {
		return true, advise(err)
	}
	s, err := backup.Find(ctx, store, name)
	if err == nil {
		r.order.UsedEpoch, err = backup.UsedEpoch(ctx, store)
	}
	if err != nil {
		return true, advise(err)
	}
	fmt.Fprintf(out, "Snapshot %s was begun at %s, and ends at position %d.\n", s.Name, s.Began().Format(time.RFC3339), s.Position)
	if len(seen) > 0 && slices.Max(seen) > s.Name {
		fmt.Fprintf(out, "Snapshot %s goes further. What only that has is given up.\n", slices.Max(seen))
	}
	r.order.FromBackup = func(network string, signer chain.Signer, path string) error {
		lacking, err := backup.RestoreLedger(ctx, store, s, network, signer, path)
		if err != nil || len(lacking) == 0 {
			return advise(err)
		}
		err = cli.DescribeFailures("the backup lacks the bytes of these versions", lacking)
		if !r.partial {
			return fmt.Errorf("%w\nNothing was changed. Choose an earlier --snapshot, or restore the rest with --partial", err)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", err)
		return nil
	}
	found, err := r.run(cmd)
	if err != nil || !r.order.Force {
		return true, err
	}
	if err := backup.NoteEpoch(ctx, store, found.Epoch, seen); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the epoch could not be noted in the backup, so give any later restore from it an --epoch above %d: %v\n", found.Epoch, err)
	}
	fmt.Fprintln(out, "Start this box and the others. Then run this command again with no --credentials, --data or --force, to send the versions' bytes.")
	fmt.Fprintln(out, "Last, give again any order that came after the backup, and run: tidewater confirm-recovery")
	return true, nil
}

func advise(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w\nThis step runs as the user who owns --data, who must be able to read the backup", err)
	}
	if errors.Is(err, backup.ErrAbsent) || errors.Is(err, backup.ErrDamaged) {
		return fmt.Errorf("%w\nNothing was changed. An earlier --snapshot may be whole: they are the files in the backup's snapshots/", err)
	}
	return err
}

// initSuccessor is `init --from`.
func initSuccessor(cmd *cobra.Command, kept, dir string, box roster.Member) error {
	credentials, err := identity.Load(kept)
	if err != nil {
		return err
	}
	notes, err := credentials.Notes()
	if err == nil {
		err = becomeOwnerOf(dir) // only now, since the kept copy may be root's alone
	}
	if err == nil {
		_, err = credentials.InitSuccessor(dir, box.Box, box.Site, identity.Notes{Advertise: box.Addr, Seeds: notes.Seeds})
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Made %s a trusted box of network %s, whose tokens are as they were. Next:\n  tidewater restore BACKUP --credentials %s --data DIR\n", box.Box, credentials.NetworkID(), dir)
	return err
}
