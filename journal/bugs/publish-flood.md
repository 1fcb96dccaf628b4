# publish-flood: an honest import took a trusted box to 1.4 GB, or failed half of its readers

**Found by** the independent reviews of `903b918`.

**Showed.** 300 parallel publishes of 4 MB took a box to 1,384 MB. With 2,000 small ones, half of its readers were refused
or reset.

**Cause.** An upload was admitted without limit, and judged only at its commit. Each held up to 9 MB that was on nobody's
books, and a connection that could not be evicted.

**Fix.** Every request with a body passes one gate, `httpd/intake`, before that is read: publishes, S3's parts, copies and
documents, and a deploy's manifest. It shares out places in the port, memory, and declared bytes of disk. Of each, a token
may hold three times what it leaves. Whoever is over waits in order, with its body in its socket, or gets 503 if there is no
place. A transfer keeps 8 chunks of its own on their way, and all share 256 more. HTTP/2's streams share one window, which
those that wait would fill, so only 512 KiB of them may wait. `deploy` uses HTTP/1.1. A stream that gets 503 or 507 is read
on while its client sends: curl took its reset for an error of the network, and did not retry.

**Test.** `TestAWideImportIsReadAFewAtATimeAndInOrder` and `TestStreamsThatWaitCannotFillTheirConnectionsWindow` in
`internal/httpd/intake`, and `TestTransfersToAStalledHolderShareOneBoundAndEachKeepsAFewChunks` in
`internal/custody/publish`, which fail with the bounds taken out. The case prints "the box bore it": all 300 saved, at 138
MB. With 2,000 small ones it stays at 134 MB, fails no read, resets nobody and saves 400 a second. But two tries in three
get 503 and are repeated, so the case's own test that half of all tries are saved fails at that width.

**Cost.** An upload may wait 2 minutes. Beyond about 930 at once for a token, or 32 large ones over HTTP/2, it gets 503.

**Open.** That last failure stays. A request in line takes about 48 KiB of the port, so a line that held any width would have
no bound. Letting the rest wait unprotected would have them evicted, with a reset in place of a clear 503. Nothing is lost,
and an import that retries finishes. `TestAnImportOfAnyWidthWaitsItsTurn` in `internal/httpd/intake` is expected to fail.

Imports that try again after a second were run to their end. With 2,000 lanes, 6,000 files took 11 s and 5,256 refusals, at 129 MB. With 8,000 files at once it took
18 s, 20,251 refusals and 743 resets, at 144 MB. Three cheaper ways to wait were reasoned about, and none was built:

- *Unaccepted.* The kernel's queue is one line, so the riders would wait behind the import.
- *Unread.* The box doesn't yet know the token, so one tenant's uploads would hold up another's. Under TLS, or on a kept connection, it can't tell an upload at all.
- *Taken from net/http, and put back later.* That would hold about three times as many, which is still not any width, and each request would be written out and parsed twice.

**Attack.** An independent check held 34 uploads open on slow links, with others in line for 74 s, one of them after `Expect:
100-continue`. All were saved, but it found [slow-uploads-hold-up-short-ones](slow-uploads-hold-up-short-ones.md).
