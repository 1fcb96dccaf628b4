# s3-signed-headers-bomb: one unsigned S3 request took 400 MB of a trusted box

**Found by** the independent reviews of `903b918`.

**Showed.** Requests of 32 KB with no key took a box from 32 MB to 402 MB, and four at once to 1,118 MB.

**Cause.** The canonical request has a line for each name in `SignedHeaders`, and is built before the signature can be
checked. One large header was named 8,000 times.

**Fix.** A name may come once, in any case, and there may be 256. The canonical request is then no larger than a small
multiple of the request.

**Test.** `TestAHeaderThatIsSignedOverAndOverIsRefusedBeforeAnythingIsBuiltOfIt` in `internal/frontend/s3/sigv4`, which
fails without the fix. The case prints a peak of about 30 MB.

**Cost.** None.

**Attack.** An independent check reran the case, and sent the S3 port 1,000 connections with 7,500 parameters each, as reads and as uploads.
The peak was 138 MB. The port shared two other faults with the rest: [trailers](announced-trailers-take-memory.md) and
[handshakes](tls-handshake-takes-memory.md).
