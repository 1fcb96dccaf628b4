# late-box-serves-another-bucket-at-a-new-host: a box that was far behind took a new site's folder for a bucket

**Found by** a reading of the code, and then shown by a developer on real boxes.

**Showed.** `shop` got a host name during a cut. 11 s after a heal at 4 Mbit/s, `shop.localhost/docs/terms.txt` gave `terms.txt` of the bucket `docs`, marked stale.
A client with the site's cookie got 503.

**Cause.** A trusted box's opinion and loan are of the name that the old catalogue made of the URL. Neither said whose the host name is.

**Fix.** Each opinion comes with a signed list of the host names that the asker lacks. Reads at those get 503 until it has caught up with them.
The list is kept only in memory, comes about 256 names at a time, and does not pass through a box on 0.2.0. Until it has been told, a box answers as one that is cut off does.

**Test.** `TestAnOpinionTellsABoxWhichHostNamesItLacks` in `internal/ledger`, and `TestABoxServesNoOtherBucketAtAHostNameThatItKnowsItLacks` in `internal/frontend/web`.

**Cost.** A field in the question and two in its answer, which earlier builds ignore. A trusted box scans the host names for each question. A read looks its host name up twice more, with no lock.

**Since.** Loans are gone, and with them the tests above. A request is [resolved by one excerpt](../one-resolution.md), which says whose its host name is, so the site is served. A box that reaches no trusted box is as good as cut off. `lab/doors` tests it.
