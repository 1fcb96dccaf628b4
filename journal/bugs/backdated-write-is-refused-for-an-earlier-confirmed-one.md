# backdated-write-is-refused-for-an-earlier-confirmed-one: a write that the box read late gave way to one confirmed before it was sent

**Found by** an independent check of the fix for [write-behind-a-download-replaces-a-later-one](write-behind-a-download-replaces-a-later-one.md), which caused it.

**Showed.** A deletion was confirmed in 4 ms. Its client at once wrote the name on an idle connection, and closed that. The box was paused
for 50 ms, and then refused the write, unheard, 20 times of 20.

**Cause.** A closed connection that the box reads late is dated 10 ms before its last bytes, and so before the deletion.

**Fix.** Nothing is dated now. Under [the fence](../write-fence.md), an unanswered write replaces a confirmed one if its connection was opened after that, or brought it. On any older connection it may have been sent first and delayed, so it is refused, which is [a limit](../../docs/reference/writing.md#limits).

**Test.** `TestAnUnansweredWriteReplacesOneConfirmedJustBeforeOnlyIfItMustBeTheLater` in `internal/httpd/server`.
