# shared-connection-tells-of-a-private-name: a browser's cookie could be given the hash and version of a private name that another had read

**Found by** an independent check of the fix for [browser-drops-cookies](browser-drops-cookies.md), which caused it.

**Showed.** Two clients with the same cookies shared a connection, as through a proxy. One read a private name. Within 16 requests the other, which was refused that name, had 24 bits of its hash and its version: enough to confirm a guess.

**Cause.** A connection merges the cookies of what looks like one client, and cookies prove nothing about who sent them.

**Fix.** A private bucket's answers, and its services', take no part in that merging. Nor does a service's answer from an older box, which doesn't say which of the client's names the call came across.

**Test.** `TestABrowserIsToldNothingOfAPrivateNameThatAnotherReadOverItsConnection` in `internal/frontend/web` and `TestAConnectionRemembersNothingOfWhatAPrivateServiceRead` in `internal/service`, which fail without the fix.

**Cost.** A burst of over 150 private names can make a browser forget some, as it could before connections merged anything.

**Attack.** An independent check saw the tests fail without the fix. In one run on real boxes nothing of the private name crossed, and none of 36 forged requests had the other client refused.
