# fourth-copy-outlasts-a-drain: after a drain that was called off, some versions stayed on four boxes

**Found by** [the outside check](../audits/outside-check.md#after-the-fixes-of-those), seed 15958 at `d42c56bc`.

**Showed.** 15 of 13,204 versions had four floor files 156 s after the load had ended, and 230 s after the drain was called off. 14 of them were on that drain's box. None was short, and nothing was lost.

**Cause.** Not traced. A recent change to lineages or to making way may have caused it.

**Open.** No fix has been tried.

**Test.** Only the rule `settled` in `lab/promises` shows it, and has done so once. It still needs a test that is expected to fail.

**Cost.** None.
