package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/box"
)

// givenUpWarning is printed whether or not the recovery goes ahead. Which orders are lost can't be known here.
const givenUpWarning = `A recovery gives up EVERYTHING that was recorded after that position: publishes and deletions, and also orders.
A token or a box that was revoked since then is let in again, and a bucket that was made --private since then is public again.
Give those orders again as soon as this box is up. Holders keep the files of the versions that are given up, in set-aside/.`

func recoveryCommands() []*cobra.Command { return []*cobra.Command{newRecoverCommand()} }

func newRecoverCommand() *cobra.Command {
	var (
		cfg   box.Config
		epoch uint64
		force bool
	)
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Restart the ledger from one stopped box, after most voters are lost for good",
		Long: `Make a stopped, trusted box the only voter of a new epoch. Whatever was recorded
beyond this box's position is given up, revocations and --private too, so choose the box that is furthest on.
Without --force it only shows that position. Read docs/guides/recovery.md first.`,
		Example: "  tidewater recover --credentials /etc/tidewater --data /var/lib/tidewater --force",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.CredentialsDir == "" || cfg.DataDir == "" {
				return errors.New("recover needs --credentials and --data")
			}
			if err := becomeOwnerOf(cfg.LedgerDir()); err != nil {
				return err
			}
			r, err := box.Recover(cfg, epoch, force)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "This disk has the ledger up to position %d, with %d records. Its voters were %v.\n", r.Position, r.Records, r.Voters)
			fmt.Fprintln(out, givenUpWarning)
			if !force {
				fmt.Fprintf(out, "Nothing was changed. With --force, epoch %d would start from here.\n", r.Epoch)
				return nil
			}
			fmt.Fprintf(out, "Epoch %d starts from here. Start this box as usual: the others will follow it, unless they have revoked it, and it will choose new voters.\n", r.Epoch)
			return nil
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.CredentialsDir, "credentials", "", "the box's credentials `directory`")
	f.StringVar(&cfg.DataDir, "data", "", "the box's data `directory`")
	f.Uint64Var(&epoch, "epoch", 0, "the new epoch's `number`, if this disk missed an earlier recovery (default: the next)")
	// Lets publishing go on after most voters are gone for good. Off, since all that lies beyond this disk is given up. Turn it on at
	// the one box that is furthest on. The gain was not measured: journal/ledger-voters.md.
	f.BoolVar(&force, "force", false, "go ahead")
	return cmd
}
