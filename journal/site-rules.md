# A site's rules, watching, and a service's own path

**The problem.** Tried as a new user would, Tidewater could not replace an nginx: a site could have no
Content-Security-Policy, redirect or page for 404, a departures board had to poll, and Go's `http.ServeMux` gave 404.

## Where the rules live

`_headers` and `_redirects` could have been hidden objects of the release. Every read at the host name would then depend
on a second object, which a cut-off or wiped box may be unable to fetch, and which every door would have to hide. It
would have to choose between refusing the page and serving it without its policy. That was not built. The text goes in
the ledger's entry for the release instead, so a box has the rules exactly when it has the release, and a rollback is
the same one step. The price is a limit of 48 KiB, about a thousand redirects.

**New rules give every file a new version.** A 304 can add a header to a browser's cached page, but can't take one away.
With the same `index.html` in both releases, a rollback would leave the bad policy in every browser that had seen it, and
without this rule the test in Chromium fails just so. The bytes don't move; browsers fetch them once more. For the same reason every redirect says `no-cache`.

**A redirect doesn't ask whether its path exists.** Netlify lets a file shadow a rule, and Cloudflare Pages doesn't. Here
a dropped page stays readable for a day, so shadowing would put off the very redirect that replaces it. And making sure
that a name doesn't exist needs the voters, so redirects would fail in a cut. A rule with 200 does yield to a file, since
`/* /index.html 200` means nothing otherwise; it uses the fallback's code.

**What a hit pays.** `go test -bench Read -cpu 1 ./internal/frontend/web`, on a busy machine, old and new in turn 16
times: 1.67 to 2.83 µs before and 1.69 to 2.73 after, with medians of 2.32 and 2.40, and the same 8 allocations. At a
host name, in three runs each, it was 2.2 to 2.6 µs with no rules, and 2.8 to 3.3 with 1,000 exact redirects, 20 with a
`*` and one header. So a site that has rules does pay, about half a microsecond. Whole hits on real sockets were not timed.

## Watching

The boxes needed nothing new: a held `HEAD` for one version above the last is a watch. But a box that is cut off ends
that wait with the same 503 as a box with no news. So a plain `HEAD` comes between waits, and if it is marked stale the
next wait goes to another box. A watch gives the newest version, and may skip some: to give every one, readers with no
token would have to be shown a name's history.

## A service's own path

Go's `net/http/cgi` routes by `REQUEST_URI`, which RFC 3875 doesn't define, so that now leaves out the service's name;
`SCRIPT_NAME` and `PATH_INFO` are as they were. A handler that stripped the prefix by hand must stop. Redirects are the
awkward part: `/thanks.html` may mean the site's page, so only a router's tidying of its own path gets the prefix back.

`Authorization` is withheld by its form, and not by checking it. An ordinary box can't check a publisher's token, and a
box that is behind doesn't know a new one, so either would have handed it to the service.

## Boxes' own names in DNS

A client's list may come from any box, and is a sample, so the box that answers DNS may not have the named box in its
own. It asks that box directly, which it can because the name's first label is the box's name. That also stops a stolen
box from claiming another's name.
