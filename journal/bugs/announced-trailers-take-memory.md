# announced-trailers-take-memory: one line of a header took a box to 1.5 GB

**Found by** an independent check of the fix for [s3-signed-headers-bomb](s3-signed-headers-bomb.md).

**Showed.** Strangers sent requests whose `Trailer` line named 7,500 trailers. They took a box to 1,533 MB in HTTP/1.1, to 1,414 MB in
HTTP/2, and to 660 MB with streams that net/http refuses itself.

**Cause.** net/http takes that line out of the header, and gives each name a place in a map: 500 KB for 30. The port charged only what was
left in the header. Nor did it charge the trailers that follow a body.

**Fix.** In HTTP/1.1 each name counts among the header's 256 lines, and the port drops the trailers, which no handler reads. In HTTP/2 the
stream keeps them, so they are charged: to the handler, and until there is one by the size of the header as it was sent.

**Test.** `TestTheTrailersThatAStreamAnnouncesAreCharged`, `TestEachTrailerThatIsAnnouncedCountsAsALineOfTheHeader` and
`TestAWaitingRequestTakesNoMoreThanItIsChargedWhateverTrailersFollowedItsBody` in `internal/httpd/server`, which fail without the fix. The
three attacks now peak at 110, 188 and 183 MB. The first and third then cost no rider an answer. The second still takes enough CPU for calls
to services to time out, as [other floods](h2-unread-on-a-starved-box.md) do.

**Cost.** An HTTP/2 request that announces trailers is charged 128 KB more.

**Attack.** An independent tester sent a real box 1,500 HTTP/1.1 requests at a time that named 7,000 trailers, in mixed case, in folded lines, after a bare line
feed, and as a connection's second request. It stayed under 120 MB and went on serving. HTTP/2 was only read.
