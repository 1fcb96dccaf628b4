# s3-second-head-hides-the-first: a download got the new version's parts, cut for the old one's size

**Found by** the outside check, once, by its rule `joined`.

**Showed.** A tool's `HEAD` got the old version in a cut. The cut healed, and another client at that address sent a `HEAD`. The first one's ranges then got the new version, and its file was no version's.

**Cause.** The box kept only an address's latest `HEAD`, and a download that has had no part has nothing else to be known by.

**Fix.** It keeps the sizes that it gave for the last four versions, whatever is asked or finished since. As with [a copy](s3-recursive-move-truncated.md), the range itself shows
what it was cut for: a part that stops where one of those did, and short of the end, is refused. The other client's parts don't stop there, unless that size is of whole mebibytes. Then both are refused for a minute, if a cut is involved.
What is left is listed in [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestARangeThatWasCutForAShorterVersionIsRefusedWhoeverHasAskedForTheSizeSince` and `TestASizeThatWasGivenInACutHoldsBackThePartThatEndsThereForAMinute`
in `internal/frontend/s3/splice`, which fail without the fix.

**Cost.** That minute's refusal. A reader that has sent a `HEAD` keeps its place among the 1,024 until others push it out.

**Attack.** An independent tester saw both tests fail without the fix, and found a sibling on real boxes. If another client with that address and key finishes the object between a tool's `HEAD` and its first part,
the tool is taken for a player. A publish then spliced `aws s3 cp`, which exited 0, in 2 runs of 2.
