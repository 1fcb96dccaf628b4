package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/placement/expect"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	expectationsPath = "/v1/expectations"
	// unfinishedNamed bounds the sites that one line names.
	unfinishedNamed = 3
)

func expectContent(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expect [BUCKET/PREFIX]",
		Short: "Say that some sites will want all of a prefix, or list what they expect",
		Long: "Say that some sites will want every name that begins with a prefix, with its later versions and new names.\n" +
			"They fetch it on idle link time, and keep it whole, in at most half of their room for demand.\n" +
			"Without --sites, list what is expected and how much each site has. See docs/guides/venues.md.",
		Example: "  tidewater expect match/tonight/ --sites 'arena-*' --for 6h --wait\n  tidewater expect --withdraw match/tonight/",
		Args:    arguments(0, 1),
	}
	flags := cmd.Flags()
	sites := flags.String("sites", "", "a site's name, or a `GLOB` with *, ? and [a-z]")
	lasts := flags.Duration("for", 0, "how long they will want it, such as 6h (default: until it is withdrawn)")
	waits := flags.Bool("wait", false, "show progress, and succeed once every such site has all of it")
	withdrawn := flags.String("withdraw", "", "end the expectations of a `BUCKET/PREFIX`: all, or the one with these --sites")
	cmd.MarkFlagsMutuallyExclusive("withdraw", "for")
	cmd.MarkFlagsMutuallyExclusive("withdraw", "wait")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if flags.Changed("withdraw") {
			args = append(args, *withdrawn)
		}
		var prefix string
		if len(args) > 0 {
			prefix, err = object.ParsePrefix(args[0], object.AsSpelt) // the box tests the spelling of a new one
		}
		query := "?" + url.Values{"prefix": {prefix}, "sites": {*sites}}.Encode()
		chosen := expectationsPath + query
		switch {
		case err != nil:
			return err
		case len(args) > 1:
			return errors.New("give the prefix once: tidewater expect --withdraw BUCKET/PREFIX")
		case flags.Changed("withdraw"):
			return in.withdrawExpectation(cmd.Context(), chosen, prefix)
		case flags.Changed("for") && *lasts < time.Second:
			return errors.New("--for must be a second or more; leave it out to expect until it is withdrawn")
		case flags.Changed("sites") && prefix != "":
			return in.declareExpectation(cmd.Context(), chosen, admin.ExpectOrder{Prefix: prefix, Sites: *sites, ForMs: lasts.Milliseconds()}, *waits)
		case flags.Changed("sites") || flags.Changed("for"):
			return errors.New("an expectation needs a prefix and its sites: tidewater expect BUCKET/PREFIX --sites GLOB")
		case *waits:
			if err := in.admin(cmd.Context(), http.MethodPost, expectationsPath+"/check"+query, nil, nil); err != nil {
				return err
			}
			return in.awaitExpected(cmd.Context(), chosen)
		}
		return in.listExpectations(cmd.Context(), chosen, prefix)
	}
	return cmd
}

func (in *invocation) declareExpectation(ctx context.Context, chosen string, order admin.ExpectOrder, waits bool) error {
	var e expect.Expectation
	if err := in.admin(ctx, http.MethodPut, expectationsPath, order, &e); err != nil {
		return err
	}
	content := size(e.DeclaredBytes) + " so far"
	if e.DeclaredBytes == 0 {
		content = "nothing is published under it yet"
	}
	said := printable(fmt.Sprintf("%s is expected at %s until %s (%s)", e.Prefix, e.Sites, untilOf(e), content))
	if !waits {
		return in.say(e, "%s", said)
	}
	fmt.Fprintln(in.errOut, said)
	return in.awaitExpected(ctx, chosen)
}

func (in *invocation) withdrawExpectation(ctx context.Context, chosen, prefix string) error {
	if err := in.admin(ctx, http.MethodDelete, chosen, nil, nil); err != nil {
		return err
	}
	return in.say(map[string]string{"withdrawn": prefix}, "withdrew the expectation of %s", printable(prefix))
}

func (in *invocation) listExpectations(ctx context.Context, chosen, prefix string) error {
	var found admin.Expected
	if err := in.admin(ctx, http.MethodGet, chosen, nil, &found); err != nil {
		return err
	}
	if prefix != "" && len(found.Expectations) == 0 {
		return fmt.Errorf("%s is not expected; to say that it is, add --sites", prefix)
	}
	return in.show(found, func(w io.Writer) { printExpected(w, found) })
}

func untilOf(e expect.Expectation) string {
	if e.Until.IsZero() {
		return "further notice"
	}
	return e.Until.Local().Format("2006-01-02 15:04:05 MST")
}

func printExpected(w io.Writer, found admin.Expected) {
	if len(found.Expectations) == 0 {
		fmt.Fprintln(w, "Nothing is expected.")
		return
	}
	fmt.Fprintln(w, "PREFIX\tSITES\tUNTIL\tSITE\tHAS\tOF\tSTATE")
	for _, p := range found.Expectations {
		declared := printable(p.Prefix) + "\t" + printable(p.Sites) + "\t" + untilOf(p.Expectation)
		if len(p.At) == 0 {
			fmt.Fprintf(w, "%s\t-\t-\t-\tno site matches\n", declared)
		}
		for _, site := range slices.Sorted(maps.Keys(p.At)) {
			fill := p.At[site]
			has := size(fill.Held)
			if fill.State == placement.Silent {
				has = "-"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", declared, site, has, size(neededAt(p, fill)), fill.State)
		}
	}
}

// neededAt is what a site says that it needs, or what was declared if it can't say yet.
func neededAt(p admin.Progress, fill placement.Fill) int64 {
	if fill.State == placement.Silent || fill.State == placement.Counting {
		return cmp.Or(fill.Needed, p.DeclaredBytes)
	}
	return fill.Needed
}

// describeFills counts the sites that are whole, and names the first that are not.
func describeFills(fills map[roster.Site]placement.Fill) string {
	var others []string
	for _, site := range slices.Sorted(maps.Keys(fills)) {
		switch fill := fills[site]; fill.State {
		case placement.Whole:
		case placement.Silent:
			others = append(others, fmt.Sprintf("%s: silent", site))
		default:
			others = append(others, fmt.Sprintf("%s: %s, with %s of %s", site, fill.State, size(fill.Held), size(fill.Needed)))
		}
	}
	text := fmt.Sprintf("whole at %d of %d sites", len(fills)-len(others), len(fills))
	if len(others) > 0 {
		text += " (" + diagnosis.List(others, unfinishedNamed) + ")"
	}
	return text
}
