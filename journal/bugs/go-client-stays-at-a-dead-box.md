# go-client-stays-at-a-dead-box: the Go client went on writing to a dead box while another was well

**Found by** an independent check of the fix for [go-client-fails-over-512-at-a-time](go-client-fails-over-512-at-a-time.md), which caused most of it.

**Showed.** With two boxes given, writes failed with `ErrUnsure`. Nothing was lost.

| on real boxes | failed | after the first fix |
| --- | --- | --- |
| the first drops packets, and writes have 5 s each | 9 of 9 | 1, without `ErrUnsure` |
| the first dies after an import, and answers with resets | 32 of 50 | 1 |
| the first refuses one connection and is back, and the second goes silent | 8 of 8 | 2 |
| the first goes silent after an import, and 200 writes begin at once | 32 | 32 |
| `http.DefaultTransport` is given its roots after a first `Client` was made | all | all |

**Cause.** Only a dial's own error put a box last, and a deadline of under 30 s comes before that. Each of 32 idle connections had to fail by itself. The default transport is copied once.

**Fix.** A write whose context ends before it has had a connection fails without `ErrUnsure`, and puts the box last if it had waited for `Config.Patience`.
One that had a connection and gets no answer closes the idle ones, so the next has to connect. It doesn't put the box last: only that box can keep a write that is in doubt from undoing the next.

The last two rows were mended later. Beyond its first two writes, a burst at a box that has been quiet waits for one new connection to show that the box is there, so 2 are left in doubt and not 32.
The shared copy of the default transport is made again when a field of the original has changed. Both were tried only against stand-ins.

**Test.** In `client`: `TestWritesWithShortDeadlinesLeaveABoxThatTakesNoConnection`, `TestOnlyOneWriteIsSpentOnADeadBoxsIdleConnections`, `TestABurstIsNotSpentOnASilentBoxsIdleConnections` and
`TestANewClientsWritesFollowAChangeToTheDefaultTransport`. `TestWritesStayAtABoxThatHasOneInDoubtAndStillTakesConnections` and `TestABurstOfWritesCostsOneNewConnection` guard its limits.

**Cost.** A burst waits one round trip more. A write with no answer closes the program's idle connections for writes. A `Client` with `Config.HTTP` gains nothing.

**Attack** on the first fix. An independent check saw both tests fail without the fix. On real boxes it found that closing the idle connections can discard the 204 of another `Delete`, even another `Client`'s at a box that is well, which then fails with `ErrUnsure` (`go-client-breaks-anothers-delete`).
While some 400 writes a second were given up, that hit 6 of 26,843 deletes. It hit none of 27,663 on `3bf9247d`, and none of 12,335 with this fix undone.
