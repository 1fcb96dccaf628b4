# Large files, deltas and expected demand: built, and set aside

[large-files.patch](large-files.patch) applies to `d7303520`. It has `tidewater expect`, versions of up to 64 GiB, deltas between versions, one judge
for all of the lab, a renaming of "release" to "erase", and their own journal entries. Its parts share files, so it is kept whole.

Its [large versions](large-versions.md) have since been ported. The rest is not in the product, because:

- its run of 400 boxes broke the 10 s promise about 40,000 times, and a regression was not ruled out;
- its new test of a read that meets several lost homes failed in CI, and took 1.4 s where a question has less;
- four of the judge's rules became looser, and a planted bug was no longer caught;
- neither deltas nor `expect` was in the fault check;
- if every voter was put back from an image taken in mid-upload, a large version's parts expired.

It also has attempts at some bugs. Take one only with its test, and check it as a new fix. The one for
[a starved `Get`](bugs/go-get-is-starved-by-its-own-watch.md) holds a watch for as long as the download lasts, which breaks the watch's own promise.

These were seen while it was being made, and are [known issues](../docs/known-issues.md) unless they have since been mended:

- short cuts left four voters in two sites, and then no leader for over 60 s;
- a box that restarted in a cut once served an older version, marked stale, after a newer one that had been released while it was down;
- a site whose boxes lost half of their CPU refused reads, and served old versions for over a minute;
- a crowd of new connections held up the leader;
- behind NAT, reads were refused after a flood;
- ffmpeg's `-http_persistent`, behind an HTTP/2 proxy, lost a stream's end.
