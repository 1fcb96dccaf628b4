# scout-has-no-catalogue: a read whose fetch was 2 s late could crash its box

**Found by** the simulation's soak, in seeds 3, 15, 20 and 21, before any release.

**Showed.** A nil pointer in the search that begins beside a late fetch.

**Cause.** Two fixes met. One had a read go by its box's kept loans as well as its catalogue. [The other](mute-cut-refuses-old-version.md)
began a second search, which was given neither.

**Fix.** That search goes by what its read goes by.

**Test.** The tests of `lab/sim` and those four seeds, which crash without the fix.

**Cost.** None.

**Attack.** An independent tester had real boxes make reads that were over 2 s late, behind one-way cuts and slow links, and none crashed. Without the fix `oneway_test.go` crashes too.
