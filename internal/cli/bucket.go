package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/object"
)

func bucket(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bucket [BUCKET]",
		Short: "Set how a bucket is served, or list the settings",
		Long:  "Set how a bucket is served, or list the settings. Those that you don't name stay as they are.\nAn empty value, or a time or size of 0, takes that setting away.",
		Example: "  tidewater bucket app --host example.com --host www.example.com --fallback index.html\n" +
			"  tidewater bucket live --private --expire-after 5m\n  tidewater bucket app --host ''",
		Args: arguments(0, 1),
	}
	flags := cmd.Flags()
	// A host name and a fallback make the bucket a site, with an origin of its own in the browser. Off, since only the operator knows
	// the name, and a fallback hides a 404. Turn them on for a web app. The gain was not measured: journal/releases.md.
	hosts := flags.StringArray("host", nil, "serve the bucket as a site at this host name; repeat it to give all of several")
	fallback := flags.String("fallback", "", "at the host name, answer a browser with this key when a page doesn't exist")
	// Keeps out whoever has no token or signed link. Off, since every rider then needs a link. Turn it on for paid content. The gain
	// was not measured; the check takes 303 to 357 ns, against 52 to 55 for a public read: journal/private-buckets.md.
	private := flags.Bool("private", false, "let it be read only with a token or a signature")
	public := flags.Bool("public", false, "let anyone read it; without --writable, that includes the prefixes that are no longer writable")
	// Serves an existing server's files with no import. Off, since any rider can then make the network fetch and keep a file. Turn it
	// on while content still lives on that server. The gain was not measured: journal/origins.md.
	origin := flags.String("origin", "", "fetch keys that were never published from this URL")
	// Has a file fetched and kept once, whatever queries its links carry. Off, since an origin that answers by the query would have one
	// answer given for all. Turn it on for an origin of plain files. The gain was not measured: journal/origin-queries.md.
	ignoreQuery := flags.Bool("ignore-query", false, "send the origin no query, and give every query the same answer; undo it with --ignore-query=false")
	// Keeps a stream's disk flat: at most 37 MB were held of 150 MB published. Off, since it deletes what was acknowledged. Turn it on
	// for live video, and for other names that nobody wants later: journal/live-video.md.
	expireAfter := flags.Duration("expire-after", 0, "delete each name, and erase its versions, this long after its last publish")
	// Keeps one bucket from filling every disk: of 30 rivals with 100 kB each against 1 MB, exactly 10 were accepted. Off, except with
	// an origin, since no size suits every bucket. Turn it on where publishers share a network: journal/quotas.md.
	quota := flags.String("quota", "0", "refuse a publish that would take the kept versions past this size, such as 20GB; with an origin, 0 means a tenth of the floor's room")
	// Spares riders a cookie, and lets a shared cache keep the answers. Off, since the cookie is what keeps a browser from going
	// backwards. Turn it on only where names never change, or no cookie may be set. The gain was not measured:
	// journal/never-backwards.md.
	noCookie := flags.Bool("no-cookie", false, "set no session cookie, though a browser may then be served a mix of two releases")
	cookie := flags.Bool("cookie", false, "set the session cookie, as a new bucket does")
	pinnedRanges := flags.Bool("pinned-ranges", true, "have S3 refuse a signed range without If-Match or versionId, of a name that has had another version; with =false, a download may join two versions")
	// Keeps publishes going when the trusted disks are full. Off, since a version with no trusted copy is lost with three ordinary boxes.
	// Turn it on for what can be made again, such as live video. The gain was not measured: journal/keepers.md.
	allowUnkept := flags.Bool("allow-unkept", false, "acknowledge a publish though no trusted box has room for it; undo it with --allow-unkept=false")
	// Takes a returning rider's small read from 190 ms to 73 on a radio link. Off, since a read costs 2.5 to 4 times the CPU, and a large one
	// is slower at p99. Turn it on for names that serve pages and small objects, and not video: journal/http3.md.
	http3 := flags.Bool("http3", false, "offer HTTP/3 at the bucket's host names, on UDP at the riders' port; undo it with --http3=false")
	// Let the bucket's services keep state and call other servers. Off, since any caller can then fill the bucket or load that server, and
	// the services no longer run on ordinary boxes. Turn them on for a service that needs them: journal/services-that-remember.md.
	writable := flags.StringArray("writable", nil, "let the bucket's services write the keys that begin with this, which become private; repeat it to give all of several")
	allowFetch := flags.StringArray("allow-fetch", nil, "let the bucket's services make requests to this URL and those below it; repeat it to give all of several")
	AllowEmpty(cmd, "host", "fallback", "origin", "writable", "allow-fetch")
	cmd.MarkFlagsMutuallyExclusive("private", "public")
	cmd.MarkFlagsMutuallyExclusive("cookie", "no-cookie")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *expireAfter != 0 && *expireAfter < time.Millisecond {
			return errors.New("--expire-after takes a time such as 5m, or 0 for never")
		}
		quotaBytes, err := parseSize("quota", *quota)
		if err != nil {
			return err
		}
		change := object.BucketChange{
			Hosts:         given(cmd, "host", *hosts),
			Fallback:      given(cmd, "fallback", *fallback),
			Origin:        given(cmd, "origin", *origin),
			IgnoreQuery:   given(cmd, "ignore-query", *ignoreQuery),
			Private:       cmp.Or(given(cmd, "private", *private), given(cmd, "public", !*public)),
			ExpireAfterMs: given(cmd, "expire-after", expireAfter.Milliseconds()),
			NoCookie:      cmp.Or(given(cmd, "no-cookie", *noCookie), given(cmd, "cookie", !*cookie)),
			HTTP3:         given(cmd, "http3", *http3),
			PinnedRanges:  given(cmd, "pinned-ranges", *pinnedRanges),
			AllowUnkept:   given(cmd, "allow-unkept", *allowUnkept),
			QuotaBytes:    given(cmd, "quota", quotaBytes),
			Writable:      given(cmd, "writable", *writable),
			AllowFetch:    given(cmd, "allow-fetch", *allowFetch),
		}
		buckets := map[string]object.BucketReport{}
		switch {
		case change == object.BucketChange{}:
			if err := in.admin(cmd.Context(), http.MethodGet, "/v1/buckets", nil, &buckets); err != nil {
				return err
			}
			if len(args) == 1 {
				report, hasSettings := buckets[args[0]]
				report.PinnedRanges = report.PinnedRanges || !hasSettings
				buckets = map[string]object.BucketReport{args[0]: report}
			}
		case len(args) == 0:
			return fmt.Errorf("usage: %s", cmd.UseLine())
		default:
			var now object.BucketReport
			if err := in.admin(cmd.Context(), http.MethodPatch, "/v1/buckets/"+url.PathEscape(args[0]), change, &now); err != nil {
				return err
			}
			buckets[args[0]] = now
		}
		return in.show(buckets, func(w io.Writer) { printBuckets(w, buckets) })
	}
	return cmd
}

// given is a flag's value, or nil if the flag was left out.
func given[T any](cmd *cobra.Command, flag string, value T) *T {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return &value
}

func printBuckets(w io.Writer, buckets map[string]object.BucketReport) {
	if len(buckets) == 0 {
		fmt.Fprintln(w, "no bucket has any settings")
		return
	}
	fmt.Fprintln(w, "BUCKET\tHOST\tFALLBACK\tACCESS\tORIGIN\tEXPIRES AFTER\tQUOTA\tRELEASE")
	for _, name := range slices.Sorted(maps.Keys(buckets)) {
		b := buckets[name]
		access := "public"
		expiry := "-"
		if b.Private {
			access = "private"
		}
		if b.NoCookie {
			access += ",no-cookie"
		}
		if b.IgnoreQuery {
			access += ",ignore-query"
		}
		if !b.PinnedRanges {
			access += ",unpinned-ranges"
		}
		if b.AllowUnkept {
			access += ",allow-unkept"
		}
		if b.HTTP3 {
			access += ",http3"
		}
		if b.ExpireAfterMs > 0 {
			expiry = b.ExpireAfter().String()
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", name, cmp.Or(strings.Join(b.Hosts, ","), "-"), cmp.Or(b.Fallback, "-"), access, cmp.Or(b.Origin, "-"), expiry, describeQuota(b), limit(int(b.Release)))
	}
	printPowers(w, buckets)
}

func describeQuota(b object.BucketReport) string {
	if b.LimitBytes == 0 {
		return "-"
	}
	return size(b.UsedBytes) + " of " + size(b.LimitBytes)
}
