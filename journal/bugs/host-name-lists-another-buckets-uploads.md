# host-name-lists-another-buckets-uploads: a site's host name listed another bucket's uploads

**Found by** an independent tester of large content.

**Showed.** `GET /-/uploads/films` at the host name of `shop` gave a private name, to a token that could read it.

**Cause.** That path didn't ask whose the host name was.

**Fix.** It passes `mayList`, as the other listings do.

**Test.** `TestAHostNameListsNoOtherBucketsUploads`.

**Cost.** None.
