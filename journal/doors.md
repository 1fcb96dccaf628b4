# What leaked through the doors

An independent check got another bucket's page at a site's host name, a private key's name out of a listing, a second
request out of one, most of a site's DNS answers, and the authority's key for an expired invitation. Each had siblings.

## Host names

`/-/signed/` cleared the request's host so that its path could name a bucket, and `/-/run/` never looked at it. The rule is
now one function, `api.CheckHost`, which each door asks before it opens anything and again after it may have caught up.
The siblings were listings, `/-/stderr/`, and the S3 port: that is another origin, but browsers send cookies to all of a
host's ports. Refusing every `/-/` path at a host name would be simpler, but sites call their own services there.

## Listings

A page was 1,000 records, filtered afterwards. So its length said how many hidden names sort after `?after=`, and a binary
search spelt one out. Charging one record for each hidden bucket still says whether any name sorts after the guess.
`api.ListVisible` charges nothing, and steps over the bucket. A page's work is now bounded by the number of buckets and
not by 1,000. The console's suggestions had the same flaw. S3's listings had not: they need the bucket's own publisher.

## Two parsers

fasthttp reads a header block once to find its end, and again to list it. After a folded line, in a block whose last
line ends in a bare LF, the second reading stopped without a word, and `Content-Length` went unseen. The fast path now
takes a request only if its CRLFs, its LFs and its fields agree in number. Anything else is net/http's.

The fuzzer compared four headers, and changed a byte at a time. It now compares them all, and a second one builds requests
from whole odd lines and endings. That found the fault in 0.02 s, and a plain test tries all 140,608 requests of three
such lines. After the fix, 75 s of each (0.8 and 2.1 million inputs) found nothing:

    go test ./internal/httpd/express -run XXX -fuzz OddLines

## Addresses

Enforcing the limit of four at the receiver would still give a thief four records to an honest box's one. So an answer
takes one address of each box, and the limit only bounds what is kept.

## An invitation at a box in 1970

The voters' date is written every 10 s, and a box that restarts carries it on from when it *read* it. That is a lower
bound, and expiry needs an upper one. Adding the 30 s of tolerance always would make every short invitation useless, so
it is added only when the box's own clock doesn't bear the date out (`Ledger.Latest`). A clock that is slow by less than
the date is late still gains those seconds. Signed links keep the lower bound: refusing a good one has a cost for riders,
and a late read hands over no key.

## S3

"Done or refused" stays for whatever would change something at Amazon. What wouldn't is accepted. `--sse AES256` is the
doubtful case: it is Amazon's default, but to accept it would claim an encryption that isn't here.

## What comes from other boxes

A box that is behind must not pass on what it could only have learnt by being ahead. Three things still came with no place in the ledger.

- **An origin's redirect** was answered before the ledger was asked. So a remembered one took a client back from a version that a
  publisher had since written, and a client that had been redirected could get the old object from a cut-off box. It now stands in only for the
  ledger's 404, and has that deletion's version. The price is a 404's: for a name with no record, the voters are asked first.
- **The puller's reply and the console's reports** now carry their box's position. The reply is held until the box has got as far, in a private
  bucket only. A report's names are left out until then, which needs no waiting, since the console looks again in a second.
- **`/v1/where`** lists a copy only once the box has heard of its version. It, and every other question at the admin port, checks the token again
  when the answer is ready.

## Tests that were first seen to pass

Three mends had not been shown to be needed by their tests. Each was later taken out.

| the code without its mend | what failed |
| --- | --- |
| A signer's token may do all that a publisher's may. | `TestAPrivateBucket`: its `DELETE` got 204. |
| Only a bucket's first host name is indexed. | `TestABucketHasSeveralHostNamesAndGetsAllOrNone`, `TestEachOfABucketsHostNamesIsItsAlone` |
| The console hides names after it has listed them. | No test was about that, so `TestHiddenNamesUseUpNoSuggestions` was written. It fails. |
