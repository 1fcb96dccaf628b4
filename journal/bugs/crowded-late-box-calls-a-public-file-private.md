# crowded-late-box-calls-a-public-file-private: a box that knew it was behind gave 401

**Found by** an independent tester who followed earlier leads.

**Showed.** After a heal on a thin link, with 700 changed names being read, buckets that had been made public got 401.

**Cause.** The gate asked whether the name's view was current, and dropped a refusal, lest a stranger learn that the name had changed.

**Fix.** It asks about the bucket alone, and passes the refusal on. So all of a bucket's names get 503 alike. That alone left two reads in twelve wrong: `CheckView` also took "no room to wait" for "the view is good". Any 503 now counts, for listings too.

**Test.** `TestABoxThatKnowsItsSettingsToBeOldCallsNoNamePrivateAndAsksAboutNone`.

**Cost.** None.
