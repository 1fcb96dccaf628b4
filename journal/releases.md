# Releases

**The problem.** Syncing a build to a bucket changed its files one at a time, so a page could name a chunk that wasn't
there yet, or was there no longer. There was no way back. A release must be one step, keep the copies of unchanged
files, and hold all five promises, in cuts too.

## What was chosen

A file is uploaded as a *staged* version: saved and repaired like any other, but no name leads to it. A release is one
entry that lists such versions by number. Applying it gives each changed name a *link*, a record whose version is the
entry's position and whose bytes are the staged version's. Custody, fetching and the cache never see a link, and were
not changed. The choice of a version never sees a staged one. One function, `Reader.form`, goes from the first to the
second.

The rule that keeps a cookie client from an earlier release was already there: a position demands each name's newest
version at or below it. The cookie now keeps one such position for the bucket.

These were weighed and not built, so they have no figures:

| option | why not |
| --- | --- |
| The manifest as an object, and the ledger points to it | A cold read would fetch the manifest first, which is a second trip. A box cut off from it could serve none of the site, even files that it holds. Listings, S3, services and retention would each have to read manifests. |
| A prefix for each release, and a pointer to the prefix | Unchanged files would have new names, and so lose their copies and their demand. |
| Pointing a name back at its old version, for a rollback | A client that has seen the newer version may not be given an older. A link has a new number and the old bytes. |
| The manifest in the entry, with names and hashes | An entry has 64 KB, which is some 600 files. Staged versions know their names, so the list is numbers alone: one to three bytes for each file. |

**The cost** is that a version number no longer identifies bytes by itself: the names of one release share it. Whatever
was keyed by version alone had to be found. One such cache, of which `.wasm` files are services, would have let a signed
link fetch a module that was deployed beside a browser's `.wasm`.

A release of 20,000 files, the most, takes 0.14 to 0.24 s to apply, during which a box's reads of names that it hasn't
lately served wait (`go test ./internal/ledger/catalog -run Largest -v`, on a busy machine). On `tidewater dev`, the
first deploy of 20,000 tiny files took 60 s, the next with one file changed 1.0 s, and a rollback 0.3 s (one run of
each).

## Where a new release's files go

A new version inherits the demand for the old, at the box that leads for its name. A bundler gives a changed script a
new name, so that would miss just the files that matter. So scripts and stylesheets take their lead, and their
predecessor, by their *stem*: the name less its hash. Other files don't, or all of a stream's segments would have one
lead.

## What the test found

The first runs of a hundred roaming clients failed, with a 404 for a chunk and a 400 for `/config.json`. A box that had
just lost its disk took the path for `/bucket/key`, because it had not yet heard of the host name, and then caught up in
time to answer that wrong question with confidence. A read now looks at the host name again when it has its answer.

    go test ./lab/e2e/sites -run Roaming -v

## What it first cost a hit

Benchmarks of the functions showed 0.4 µs more, but `tidewater-lab hit --flood 2s` showed about 4. The frames between
the socket and the cache had grown from 10 KB to 16 KB, since each passed a larger record by value. That probably
doubled every connection's stack. With pointers, and the rare branches in functions of their own, they come to 8 KB.

CPU for a 1 KB read over TLS, in µs, on a machine so busy that nginx's own ranged from 17 to 22:

| | runs | median |
| --- | --- | --: |
| before sites | 14.1 to 19.2, of 10 | 16.8 |
| releases, with the large frames | 18.7 to 24.6, of 9 | 21.7 |
| with the small ones | 12.8 to 18.5, of 4 | 16.8 |

Without TLS the medians were 16.8 (12.8 to 18.0) before, and 17.3 (13.4 to 22.0) at the end.
