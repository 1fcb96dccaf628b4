# Changed tests: S3, the commands, the clients, origins and uploads

An independent check read every change to an existing test in these packages since c26a92f. None was deleted.

- `internal/frontend/s3/parts/parts_test.go`: follows the signatures of `Finish` and `Put`. As strict.
- `internal/frontend/s3/rig_test.go`: the rig takes changes to its configuration, and is the same without them. As strict.
- `internal/read/origin/behind_test.go`: the stand-in for the ledger gains `Age`. As strict.
- `client/js/tidewater.test.js`, `compress_test.go`, `publish_test.go`, `date_test.go`, `sigv4_test.go`, `room_test.go`: only additions.

That check itself made the two slow uploads of the new `TestSlowUploadsHoldUpNoOther` begin one after the other, so that they still
take all of the memory each time. Its rows are unchanged.

It also moved `TestAHeldReadStaysAtItsBoxForAsLongAsItWasAskedToWait` in `client` to simulated time and pipes, with the same times and
demands. It had failed once in some 150 runs on a starved machine, where a stall of a second passes for a silent box.

A later independent check read the fixes for revocations at once, revoked tokens and old join tokens. They change no existing test. The admin tests' stand-in ledgers only gained the new methods, so those are as strict as before.

An independent tester judged the change to "a watch of a deleted name leaves a box that is out of touch" in `client/js`, whose second
box now refuses once before it answers. The change was needed, since a read now looks past a stale deletion, and its assertions are
the same. But it is **less strict**. If `watch` is made to keep to its first box, the old test fails on the old client, and the new one
passes, as does every other JavaScript test. A watch of a name that exists still depends on asking the boxes in turn, so it needs a
test of its own, with a stale 200 in place of the stale 404. It now has one, which the tester wrote: "a watch of a name that exists
leaves a box that is out of touch". That fails if `watch` keeps to its first box.

Another read two more. `TestAClientMayPauseInTheMiddleOfAnUpload` is stricter: it pauses for 59 s, where it was 40. So is
`TestABoxThatHasJustRestartedDoesNotGoOnWithADownloadThatItHasForgotten`, which keeps its demands and adds a name that was published more than once.
