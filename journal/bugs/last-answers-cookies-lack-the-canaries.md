# last-answers-cookies-lack-the-canaries: a script that sends back only the last answer's cookies was taken for a browser that had dropped some

**Found by** an independent check of the second fix for [browser-drops-cookies](browser-drops-cookies.md), which caused it.

**Showed.** A script with a browser's `User-Agent` read three unchanged names, one at a time. A cut-off box then refused it every name.

**Cause.** Only a client's first answer set the cookies whose absence told of a loss, so its third request lacked them.

**Fix.** That fix was undone, for [a worse bug](ceiling-refuses-a-browser-that-saw-nothing-new.md), which has the cost.

**Test.** `TestAClientIsNotHeldBackOnNamesThatItHasNeverRead` in `internal/auth/session`, which fails with that fix. On real boxes the script is served.
