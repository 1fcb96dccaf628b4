# heal-refuses-everything: a healed site refused unchanged objects until it had the whole catalogue

**Found by** the independent reviews of `903b918`.

**Showed.** After a long cut healed at 20 Mbit/s, 42 reads of an unchanged map were refused, and a new version took 35 s to be served.

**Cause.** A box that had heard that it was behind held every read, whatever its name, and then refused it.

**Fix.** Names that have not changed are served: see [thin-link-worse-than-cut](thin-link-worse-than-cut.md), which has the tests and the cost.

**Open.** A name that *has* changed still waits for the whole catalogue, and is refused if that takes over 9 s. The box is told only that it has
changed. Lending it the record has not been tried: the fetch, the cache and a private bucket's gate all go by the box's own catalogue.

**Test.** The case now has no read of the map refused or held, and still fails, since the new version takes 35 s.
`TestKnownIssueANameThatHasChangedIsServedWhileTheCatalogueIsOnItsWay` in `internal/read/delivery` is expected to fail.
