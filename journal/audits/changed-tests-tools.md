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

## The outside check's judge

Someone who didn't write commit 73e15a2c read it, and judged planted records with the judge before it and after. No real record was judged again.
**It is stricter in most of [what it changed](outside-check.md#what-changed-in-the-judge), but not as strict in two cases.**

- **`joined` is weaker for S3.** It holds the file to the version of its last range, where it was its `HEAD`'s. So a download whose ranges are all of another version
  than its `HEAD` passes: a later one across a heal, or even an earlier one. The older judge failed three such planted records, and the newer passes all three. A replay of seed 46528
  was failed for just that. Such a file is still one whole version. To allow only a later version, published during the download or in the 10 s before it,
  fails all three again, and passes the judge's own tests.
- **A failed try can be taken for the published upload.** Unless a repair or a move has numbered a file, the judge picks the upload whose files last longest.
  So if a version is released before its failed try's files go, it judges the wrong files. A planted refusal in a cut, with the version's own copy in reach,
  failed `old-served` before, and now passes. It takes a put that was sent twice, and a release within about a minute.

Every other change to an older rule only narrows an excuse. Each row of that table has a planted violation that the older judge misses, but that of
the parts, whose requests were not recorded before. The load and the faults were only added to, though a seed no longer gives its clients the same draws.

**Each of the ten new rules can fail:** each has a planted violation that is found. Only `in-parts` has failed on real boxes. Three gaps are left, and the older judge had them too.

- `saved` is content with any one of a content's uploads. A deploy that sends a file again, and is acknowledged with two copies of it, passes if an earlier release has three.
- A version whose own files are all deleted passes, if a failed try's three stay to the end.
- `bounded` judges only a rider who was given headers, so one who is turned out before that passes. By reading, so does a box whose memory could not be read.
