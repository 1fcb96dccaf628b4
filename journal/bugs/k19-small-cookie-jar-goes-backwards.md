# k19-small-cookie-jar-goes-backwards: a jar of 50 cookies went backwards after a burst

**Found by** an independent check of the promises.

**Showed.** A client read 80 new versions at once. A box that was cut off then gave it older versions of 31.

**Cause.** A jar was suspected of dropping cookies only from 140. RFC 6265 asks it to keep 50.

**Fix.** [It is from 45](../bounded-cookie.md#small-jars), unless the client is a browser or curl, or its cookies show that the oldest is still there.

**Test.** `TestAJarOfAnySizeFromFiftyForgetsNothingAfterABurst` and the jars of 50 and 100 in `TestNoKindOfJarForgetsAnythingOrOutgrowsItsBytes`, in `internal/auth/session`.
`TestACutOffBoxRefusesFiftyCookiesUnlessTheClientIsKnownToKeepMore` in `internal/frontend/web`.

**Cost.** A library's client whose first burst has 44 new names needs the leader, and a box that is cut off refuses it until the heal. So may one that keeps 16 or more in flight, or has 43 cookies of the site's own.
