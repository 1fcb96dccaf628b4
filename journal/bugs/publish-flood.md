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

That line had about 930 places for a token, since a request in net/http takes 48 KiB. At 2,000 wide, two tries in three got 503.
An HTTP/1.1 upload is now charged the 24 KiB that it holds while it waits, and waits on past 2 minutes while its line moves.
For a time it was *parked* outside net/http, at 11 KiB. That went with [the line of writes](../write-fence.md#what-it-costs), and the widths below were measured with it.

Our own Go client never repeats a write, so beyond the line its imports did not finish: over 2,200 of 8,000 small writes failed. Under TLS it chose HTTP/2, and 68 of 100 large ones
failed, as did 62 of 100 `tidewater put` that ran at once. It now writes by HTTP/1.1, some hundreds at a time, and the rest wait in the client.

**Test.** `TestAWideImportIsReadAFewAtATimeAndInOrder`, `TestTheBodiesOfStreamsThatWaitCountTowardTheirTokensShareOfThePort`,
`TestAWideImportOfSmallFilesWaitsItsTurn` and `TestAnImportOverASlowLinkIsNotRefusedWhileItsLineMoves` in
`internal/httpd/intake`, and `TestTransfersToAStalledHolderShareOneBoundAndEachKeepsAFewChunks` in
`internal/custody/publish`, which each fail with their part taken out.
The case prints "the box bore it" for 300 of 4 MB. With 2,000 small ones at once, all 22,096 tries were saved, at 142 MB. With
3,400, all 17,815 were, at 158 MB. No read failed.
`TestAnImportWiderThanABoxsLineFinishes` and `TestAWriteHasAConnectionOfItsOwnWhereHTTP2IsOffered` in `client` fail without its part. On real boxes these all finished, once each, with the box at 188 MB or less:
the Go client with 8,000 small writes at once, plain and under TLS, and 100 large; 100 `put` at once under TLS; and a `deploy`, `rclone copy --transfers 4000` and `aws s3 sync` with
3,000 requests allowed, each of 6,000 small files.

**Cost.** An upload may wait for as long as those before it take, and so may take effect long after its client has given up. The S3 port may have 3,500 connections, where it had 2,000.
A Go program has separate connections for writes, and under TLS each costs a handshake.

**A limit.** No line holds any width, since each connection is a file and some memory. The line now [follows the box's memory](../front-door.md): a token may have about 4,500 small uploads open
at 512 MiB (`TestATokenMayHave3600UploadsOpenAtASmallBox`), and 3,000 through S3 at 2 GiB (`TestAWideImportThroughS3WaitsItsTurn`). HTTP/2's streams no longer share a window that can fill.
Beyond the line an upload gets 503 with `Retry-After`, and nothing is lost.
Leaving the rest unaccepted would put the riders behind the import, since the kernel's queue is one line.

**Attack.** An independent check held 34 uploads open on slow links, with others in line for 74 s, one of them after `Expect:
100-continue`. All were saved, but it found [slow-uploads-hold-up-short-ones](slow-uploads-hold-up-short-ones.md).

**Attack.** An independent tester of the parking had all 11,294 uploads saved at 3,400 wide, at 140 MB, and eleven forms of upload came back from
parking whole, plain and under TLS. Seven tokens with 6,600 uploads cost no rider a read, and a revocation ended them all, at 223 MB. But [deletions
passed no gate](deletions-pass-no-gate.md), and one key's unread listings locked everyone out of the S3 port, both as before the fix.

**Attack.** An independent check of the Go client's part saw both its tests fail without it, and found two new faults on real boxes (go-client-fails-over-512-at-a-time). With the first box unreachable, only 512 writes
moved on to the next in each 30 s, so 964 of 2,500 ran out of their 100 s, where all had been saved in 34 s. And 2,000 `Client`s of one write each left 2,008 files open, where they had left 10.
