# playlist-with-variables-passes-its-segment: a playlist named a segment that was still arriving

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Showed.** At both ports, a playlist with `{$p}1.ts` was served while `s1.ts` was unfinished.

**Cause.** A playlist waited only for names that were in its text.

**Fix.** One with a variable in a path waits for every earlier write.

**Test.** `TestWhichNamesAPlaylistMayList`.
