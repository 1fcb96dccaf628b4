package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/ledger"
)

const (
	// revokeTimeout is time to read again a copy of all that a very large box holds.
	revokeTimeout = 24 * time.Hour
	// revokeReportEvery is how often revoke says that the box is still in. Most revocations are over sooner.
	revokeReportEvery = 20 * time.Second
)

func retain(in *invocation) *cobra.Command {
	var rule ledger.Retention
	var off bool
	cmd := &cobra.Command{
		Use:     "retain [BUCKET]",
		Short:   "Set how long a bucket keeps old versions, or list the rules",
		Long:    "Set how long a bucket keeps old versions, or list the rules. Without a rule, every version is kept.\nA name's newest version is always kept, unless the name is deleted: then --versions holds for a day more, and --days as usual.\nErasing one version, even the newest, gives up no other.\nTrusted boxes hold what a rule erases for 30 days, if they have room: see docs/guides/operations.md.",
		Example: "  tidewater retain menus --versions 5\n  tidewater retain clips --days 30\n  tidewater retain clips --off",
		Args:    arguments(0, 1),
	}
	// A rule bounds the disks and the catalogue, which otherwise grow with every publish. There is none at first, since it deletes
	// what was acknowledged. Set one for names that are published again and again. The gain was measured only for an expiry, which is
	// the same sweep: journal/live-video.md.
	cmd.Flags().IntVar(&rule.KeepVersions, "versions", 0, "keep this many versions of each name, until a day after it is deleted")
	cmd.Flags().Float64Var(&rule.KeepDays, "days", 0, "keep versions for this many days after they are replaced or deleted")
	cmd.Flags().BoolVar(&off, "off", false, "keep every version")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		limited := rule != ledger.Retention{}
		namesBucket := len(args) == 1
		sets := namesBucket && limited != off
		lists := !namesBucket && !limited && !off
		if !sets && !lists {
			return errors.New("to set a rule, give a bucket and either --versions and/or --days, or --off")
		}
		if sets {
			if err := in.admin(cmd.Context(), http.MethodPut, "/v1/retention/"+url.PathEscape(args[0]), rule, nil); err != nil {
				return err
			}
		}
		var rules map[string]ledger.Retention
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/retention", nil, &rules); err != nil {
			return err
		}
		return in.show(rules, func(w io.Writer) {
			if len(rules) == 0 {
				fmt.Fprintln(w, "no bucket has a rule, so every version is kept")
				return
			}
			fmt.Fprintln(w, "BUCKET\tVERSIONS\tDAYS")
			for _, bucket := range slices.Sorted(maps.Keys(rules)) {
				fmt.Fprintf(w, "%s\t%s\t%s\n", bucket, limit(rules[bucket].KeepVersions), limit(rules[bucket].KeepDays))
			}
		})
	}
	return cmd
}

func limit[N int | float64](n N) string {
	if n == 0 {
		return "-"
	}
	return fmt.Sprint(n)
}

func fsck(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Have boxes re-read their floor copies, and repair any that are corrupt",
		Long:  "Have boxes re-read their floor copies, and repair any that are corrupt.\nIt checks each --admin-url in turn, or each of dev's boxes, and fails if it found anything wrong.",
		Args:  arguments(0, 0),
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(in.adminURLs) == 0 {
			return errors.New("fsck needs the --admin-url of each box to check")
		}
		results := []admin.CheckResult{}
		var problems []error
		for _, base := range in.adminURLs {
			var r admin.CheckResult
			if err := in.adminAt(cmd.Context(), base, http.MethodPost, "/v1/fsck", nil, &r); err != nil {
				problems = append(problems, fmt.Errorf("%s was not checked: %w", base, err))
				continue
			}
			results = append(results, r)
			if r.Lost > 0 {
				problems = append(problems, fmt.Errorf("%s finds no copy of %d versions; unless a silent box has them, publish them again", r.Box, r.Lost))
			}
			if r.Corrupt+r.BelowFloor > 0 {
				problems = append(problems, fmt.Errorf("%s needs repairs, which have begun; check again in a minute", r.Box))
			}
			if r.Unconfirmed > 0 {
				problems = append(problems, fmt.Errorf("%s has yet to confirm another box's repair of %d versions; check again in a minute", r.Box, r.Unconfirmed))
			}
		}
		return errors.Join(in.show(results, func(w io.Writer) {
			fmt.Fprintln(w, "BOX\tCOPIES\tCORRUPT\tBELOW FLOOR\tUNCONFIRMED")
			for _, r := range results {
				fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", r.Box, r.Copies, r.Corrupt, r.BelowFloor, r.Unconfirmed)
			}
			showLost(w, results)
		}), errors.Join(problems...))
	}
	return cmd
}

// showLost lists each lost version once, however many boxes miss it. The files of one release have the same number.
func showLost(w io.Writer, results []admin.CheckResult) {
	onlyCompressed := map[admin.LostVersion]bool{}
	for _, r := range results {
		for _, v := range r.FirstLost {
			key := admin.LostVersion{Name: v.Name, Version: v.Version}
			only, seen := onlyCompressed[key]
			onlyCompressed[key] = v.Compressed && (only || !seen)
		}
	}
	inOrder := func(a, b admin.LostVersion) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Name, b.Name))
	}
	for _, v := range slices.SortedFunc(maps.Keys(onlyCompressed), inOrder) {
		note := ""
		if onlyCompressed[v] {
			note = " (only a compressed form: get the version, and publish it again, before you erase it)"
		}
		fmt.Fprintf(w, "lost: %s, version %d%s\n", v.Name, v.Version, note)
	}
}

func allow(in *invocation) *cobra.Command {
	const megabyte = 1_000_000
	var diskMB int64
	cmd := &cobra.Command{
		Use:   "allow BOX --disk-mb N",
		Short: "Believe an ordinary box that says that its disk has grown",
		Long:  "Set the largest disk that an ordinary box is believed to have. Its part of all floor copies goes by that.",
		Args:  arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if diskMB <= 0 || diskMB > math.MaxInt64/megabyte {
				return errors.New("allow needs --disk-mb, as the box has it")
			}
			allowance := admin.DiskAllowance{Bytes: diskMB * megabyte}
			if err := in.admin(cmd.Context(), http.MethodPut, "/v1/boxes/"+url.PathEscape(args[0])+"/disk", allowance, nil); err != nil {
				return err
			}
			return in.say(allowance, "%s is believed to have up to %s", args[0], size(allowance.Bytes))
		},
	}
	cmd.Flags().Int64Var(&diskMB, "disk-mb", 0, "the disk, in millions of bytes")
	return cmd
}

func revoke(in *invocation) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "revoke BOX",
		Short: "Shut a stolen or dead box out of the network for good",
		Long:  "Shut a stolen or dead box out of the network for good. Its floor copies are replaced from the others,\nand the join token that it came by ends.\nIt first has another copy of each of its versions read, which takes minutes for a large box. --force doesn't wait.\nFor a box that still works, drain is gentler.",
		Args:  arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := in.revokeBox(cmd.Context(), args[0], force); err != nil {
				return err
			}
			return in.say(map[string]string{"revoked": args[0]}, "revoked %s; each box refuses it as soon as it hears", args[0])
		},
	}
	// Shuts a box out with no look at what it holds. Off, since that may lose a version's last copy. Turn it on for a stolen box. The
	// gain was not measured: journal/bugs/silent-loss.md.
	cmd.Flags().BoolVar(&force, "force", false, "revoke it at once, even if it has the last copy of some versions")
	return cmd
}

// revokeBox waits for a revocation, and says meanwhile that it has yet to happen.
func (in *invocation) revokeBox(ctx context.Context, box string, force bool) error {
	path := "/v1/boxes/" + url.PathEscape(box)
	if force {
		return in.admin(ctx, http.MethodDelete, path+"?force=true", nil, nil)
	}
	done := make(chan error, 1)
	go func() {
		done <- in.adminWithin(ctx, revokeTimeout, http.MethodDelete, path, nil, nil)
	}()
	for {
		select {
		case err := <-done:
			if err != nil && ctx.Err() != nil {
				return fmt.Errorf("%w\nThe box that was asked may go on, and revoke %s once the other copies have been read", err, box)
			}
			return err
		case <-time.After(revokeReportEvery):
			fmt.Fprintf(in.errOut, "%s is not revoked yet: other copies of its versions are read first. If it is stolen, run this again with --force.\n", box)
		}
	}
}
