# rerouted-stand-in-refused-in-a-cut: in a cut, the Go client was refused the stand-in that it had last read

**Found by** an independent check of the fix for [moved-rewrite-strands-the-clients](moved-rewrite-strands-the-clients.md), which caused it.

**Showed.** The client had read version 19 under its rule's number, 30. A box that had heard of 35, and could reach only 19, refused it, for 11 names of 11.

**Cause.** The refusal said to ask again only if the stand-in's newest version was below the client's number.

**Fix.** It says so too if the newest can't be given, and the one that the rule found would do.

**Test.** `TestInACutAClientMayAskAgainForTheStandInThatItLastRead` in `internal/frontend/web`, which fails without the fix.

**Cost.** Such a read looks for the newest version twice. If it asked to wait, it does so first.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. Beyond that it only read the change, and found nothing.
