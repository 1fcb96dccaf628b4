# leader-attests-its-own-catalogue-against-four-voters: four voters took the odd leader's catalogue

**Found by** an independent attack on the fix of [the quota](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** Ten acknowledged names became 404, and went to lost+found.

**Cause.** The leader passed over checkpoints of another origin. Format 1 had none, so the origin was itself among the differences.

**Fix.** Such a checkpoint says that it is from before origins, and counts. A box that takes it gives its own origin up.

**Test.** `TestTheCatalogueOfMostVotersIsAttestedThoughOnlyTheOddOneHasAnOrigin`.

**Cost.** None.
