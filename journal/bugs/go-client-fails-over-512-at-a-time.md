# go-client-fails-over-512-at-a-time: the Go client left a dead box slowly, and ran out of files

**Found by** an independent check of the client's fix for [publish-flood](publish-flood.md), which caused it.

**Showed.** With the first of two boxes dropping packets, 964 of 2,500 writes timed out after 100 s, with `ErrUnsure`, though they had never been sent.
And a program that made a `Client` for each of 2,000 writes ended with 2,008 files open.

**Cause.** Writes waited in the transport's line for one box, which they had chosen already, and each 512 took 30 s to fail to connect. Each `Client` had a transport of its own.

**Fix.** Writes wait in the `Client`, and choose a box afterwards. For a minute they try last one that took no connection. One that never had its turn fails without `ErrUnsure`. Clients share a transport.

**Test.** `TestWritesThatWaitPassOverABoxThatTookNoConnection`, `TestAWriteThatNeverHadItsTurnIsNotInDoubt` and `TestClientsShareTheirConnectionsForWrites` in `client` fail without the fix.
`TestAnImportWiderThanABoxsLineFinishes` now puts its dialler in a transport of its own, and asserts what it did. On real boxes all 2,500 and all 2,000 writes are saved.

**Cost.** Writes may stay at another box for a minute after the first is back, and while it is dead an import stops for 30 s after each minute to try it.
If every box drops packets, writes that have no deadline still fail 512 at a time.

**Attack.** An independent check saw each test fail with its part of the fix undone. On real boxes it repeated both cases, and imports of 8,000 small writes, plain and under TLS, and of 100 large ones under TLS. All were saved.
It found that writes with deadlines of 5 s never leave a box that drops packets, as before; that a box's death fails 32 writes on idle connections, where it failed 2; that one refusal keeps writes at a second box that has gone silent;
and, against a stub, that later changes to the default transport are ignored (go-client-stays-at-a-dead-box).
The changed test had to change, since it would have altered the shared transport. It has the same width, line and verdict, and fails without the limit.
It is weaker in one way: it calls `forWrites` itself, and the client's tests all passed when `New` was made not to.
