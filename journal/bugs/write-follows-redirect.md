# write-follows-redirect: `put` and `rm` exited 0, having written nothing

**Found by** the independent reviews of `903b918`.

**Showed.** Behind a proxy that answered 301, `put` said "saved as version 0", and `rm` said "deleted".

**Cause.** net/http turns a redirected write into a GET, and any 2xx was taken for success. So it was for `deploy`,
`rollback`, `purge` and every order.

**Fix.** All of them go through `client.Do`, which follows only a redirect that repeats the request, and accepts only the
status that was expected. A publish or a deletion must also bear a version, and a deploy a release. The JavaScript client
only reads, and now takes only a 200 for an object.

**Test.** `TestAWriteFollowsOnlyARedirectThatRepeatsIt` and `TestAnotherServersSuccessIsNotAWrites` in `client`, and
`TestNoCommandTakesARedirectedWriteForDone` in `internal/cli`, which fail without the fix. The case prints "each write was
made, or refused".

**Cost.** None.

**Attack.** An independent check reran the case and read each command's way to a box, and found nothing.
