# expected-file-is-dropped-before-its-next-has-come: a venue keeps neither version of an expected file whole

**Found by** an independent tester.

**Showed.** A venue of two boxes was cut off while a film's next version came. Every read of it then got 503.

**Cause.** A box keeps its pieces of the older version only while it lacks some of its own of the newer, whatever its site-mates lack.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAVenueKeepsAVersionUntilAllItsBoxesHaveTheirShareOfTheNext` in `internal/placement/expect` is expected to fail. It looks at the leases, and not at a read.
