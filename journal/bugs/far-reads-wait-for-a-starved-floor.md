# far-reads-wait-for-a-starved-floor: a read waited seconds for three starved holders, beside idle kept copies

**Found by** an independent tester of how lateness spreads, after the collapse among 4,000 boxes.

**Showed.** With 13 sites of 30 at 40% of their CPU, 76% of the reads whose whole floor was there took over 1 s.

**Cause.** A kept copy was no source until a search had found that the floor had failed. A starved holder still answers that it has its copy.

**Fix.** Once every holder has been asked and one is late, or has turned the request back, the fetch asks the version's first three trusted holders in turn.
When one answers, the version's other chunks give up the holders that it overtook. Hedges that win, or are turned back, are all given back to the budget,
and no guess is pressed on a late box. [The variants](../lateness-stays-put.md#far-reads) are in the journal.

**Test.** `TestATrustedHolderIsAskedOnceEveryHolderIsLate` and the three beside it, in `internal/read/fetch/machine`.

**Cost.** Trusted holders serve those reads, and challenge those floors, at their bounded rate. A compressed variant has no kept copy, and still waits.
