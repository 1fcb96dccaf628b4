# lost-and-found-parts-overlap: parts joined as the guide says made a longer file

**Found by** an independent tester who followed earlier leads.

**Showed.** A version of 290 MiB that a recovery had given up came to 434 MiB.

**Cause.** Each unbroken run of parts was one entry, named for its first offset. Parts that had been saved afresh were adopted later, at offsets inside it.

**Fix.** From format 7 there are no runs. Each part is an entry, whose name also says which upload it is of. Adopting no part that a run covers would have deleted what may be the last good copy.

**Test.** `TestEachPartOfUnknownFateIsListedAloneAndNamesItsUpload`.

**Cost.** An entry for each 16 MiB.
