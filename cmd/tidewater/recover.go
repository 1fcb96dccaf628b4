package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/box"
	"harborline.example/tidewater/internal/ledger/recovery"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
)

// mostBoxesNamed is how many boxes one line of a recovery's report names.
const mostBoxesNamed = 100

// givenUpWarning is printed whether or not the recovery goes ahead. Which orders are lost can't be known here.
const givenUpWarning = `Whatever was recorded after that position is given up: publishes and deletions, and also orders.
A token or a box that was revoked since then is let in again, and a bucket that was made --private since then is public again.`

func recoveryCommands() []*cobra.Command {
	return []*cobra.Command{newRecoverCommand(), newRestoreCommand()}
}

func newRecoverCommand() *cobra.Command {
	var r recoverer
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Restart the ledger from one stopped box, after most voters are lost for good",
		Long: `On a stopped, trusted box: ask every box in reach, take the longest signed history, and open a new epoch after it.
What only silent boxes have is given up. Without --force it only shows what it would do. Read docs/guides/recovery.md first.`,
		Example: "  tidewater recover --credentials /etc/tidewater --data /var/lib/tidewater --force",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := r.run(cmd)
			if err == nil && r.order.Force {
				fmt.Fprintln(cmd.OutOrStdout(), "Start this box as usual. Give again any order that may have been lost, and then run: tidewater confirm-recovery")
			}
			return err
		},
	}
	r.addFlags(cmd)
	cmd.Flags().StringVar(&r.order.FromDisk, "from", "", "take the history on another stopped box's data `directory`, even a revoked box's")
	return cmd
}

// A recoverer is what recover and restore share.
type recoverer struct {
	cfg   box.Config
	order box.RecoveryOptions
}

func (r *recoverer) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&r.cfg.CredentialsDir, "credentials", "", "the box's credentials `directory`")
	f.StringVar(&r.cfg.DataDir, "data", "", "the box's data `directory`")
	// Lets publishing go on after most voters are gone for good. Off, since whatever only silent boxes have is given up. Turn it on at
	// one box, once they can't be brought back. The gain was not measured: journal/recovery.md.
	f.BoolVar(&r.order.Force, "force", false, "go ahead")
	// Lets a recovery go ahead past a box that shows entries and won't give them. Off, since those were acknowledged. Turn it on if
	// that box may be stolen, or you can do without them. The gain was not measured: journal/recovery.md.
	f.BoolVar(&r.order.GiveUp, "give-up", false, "go ahead though a box in reach, or the backup, has entries that can't be kept")
	f.Uint64Var(&r.order.Epoch, "epoch", 0, "the new epoch's `number`, if there was a recovery that no box in reach knows of (default: the next)")
	f.StringVar(&r.cfg.Proxy, "proxy", "", "`HOST:PORT` of a SOCKS5 proxy through which to dial other boxes (default: as the box last ran)")
}

func (r *recoverer) run(cmd *cobra.Command) (box.Recovery, error) {
	if r.cfg.CredentialsDir == "" || r.cfg.DataDir == "" {
		return box.Recovery{}, fmt.Errorf("%s needs --credentials and --data", cmd.Name())
	}
	if err := r.becomeOwner(); err != nil {
		return box.Recovery{}, err
	}
	found, err := box.Recover(cmd.Context(), r.cfg, r.order)
	out := cmd.OutOrStdout()
	if found.Epoch != 0 {
		describeSearch(out, found.Report)
	}
	if found.HasHalted {
		fmt.Fprintln(out, "The boxes that answered were told to acknowledge nothing more, until a box starts on which a recovery has succeeded.")
	}
	switch {
	case errors.Is(err, box.ErrParted):
		return found, fmt.Errorf("%w. To keep it, recover on one of its boxes, or restore one of its snapshots. To do without it, add --give-up", err)
	case errors.Is(err, box.ErrUnhalted):
		return found, fmt.Errorf("%w. Stop them, and run this again", err)
	case errors.Is(err, box.ErrUnobtained):
		return found, fmt.Errorf("%w. Try again, see docs/guides/recovery.md, or do without them with --give-up", err)
	case errors.Is(err, box.ErrLacksBackup):
		return found, fmt.Errorf("%w. To keep the snapshot's instead, stop the other boxes and move %s aside. To do without it, add --give-up", err, r.cfg.LedgerDir())
	case err != nil:
		return found, err
	}
	fmt.Fprintln(out, givenUpWarning)
	if r.order.Force {
		fmt.Fprintf(out, "Epoch %d starts from here.\n", found.Epoch)
	} else {
		fmt.Fprintf(out, "Nothing was changed. With --force, epoch %d would start from here.\n", found.Epoch)
	}
	return found, nil
}

// becomeOwner goes by the data directory if the disk is empty.
func (r *recoverer) becomeOwner() error {
	return cmp.Or(becomeOwnerOf(r.cfg.LedgerDir()), becomeOwnerOf(r.cfg.DataDir))
}

func describeSearch(out io.Writer, r recovery.Report) {
	fmt.Fprintf(out, "This disk had the ledger up to position %d. %d of %d other boxes answered.\n", r.Own, r.Answered, r.Answered+len(r.Silent))
	if r.Position > 0 {
		fmt.Fprintf(out, "The longest history ends at position %d, with %d records. It is from %s.\n", r.Position, r.Records, cmp.Or(r.Source, "this disk"))
	}
	if r.Reached > r.Position {
		fmt.Fprintf(out, "This box once had more, up to position %d.\n", r.Reached)
	}
	list := func(format string, boxes []string) {
		if len(boxes) > 0 {
			fmt.Fprintf(out, format+"\n", diagnosis.List(boxes, mostBoxesNamed))
		}
	}
	list("Silent, and may have more: %s", names(r.Silent))
	list("Behind NAT, and did not dial this box. If they are running, restart them with --join and this box's address: %s", names(r.Hidden))
	list("Still hear from a leader, so a recovery may not be needed: %s", names(r.Led))
	list("Could not be halted: %s", names(r.Unhalted))
	if r.OwnParted {
		fmt.Fprintln(out, "This disk has another history, which is given up.")
	}
	list("Have another history, which is given up: %s", positions(r.Parted))
	list("Have more, which could not be fetched and verified: %s", positions(r.Unobtained))
}

func names(boxes []roster.Box) (texts []string) {
	for _, b := range boxes {
		texts = append(texts, string(b))
	}
	return texts
}

func positions(heads []recovery.Head) (texts []string) {
	for _, h := range heads {
		texts = append(texts, fmt.Sprintf("%s (%d)", h.Box, h.Position))
	}
	return texts
}
