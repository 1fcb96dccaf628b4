# late-box-serves-another-bucket-at-a-new-host: a box that is far behind takes a new site's folder for a bucket

**Found by** a reading of the code, and then shown by a developer on real boxes.

**Showed.** `shop` got a host name during a cut. 11 s after a heal at 4 Mbit/s, `shop.localhost/docs/terms.txt` gave `terms.txt` of the bucket `docs`, marked stale.
A client with the site's cookie got 503.

**Cause.** A trusted box's opinion and loan are of the name that the old catalogue made of the URL. Neither says whose the host name is.

**Open.** A fix needs the trusted box's word on the request's host name too.

**Test.** `TestABoxThatLacksAHostNameIsNotToldToServeAnotherBucketThere` in `internal/ledger` is expected to fail.
