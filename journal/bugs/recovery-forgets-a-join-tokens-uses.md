# recovery-forgets-a-join-tokens-uses: a join token that was used up admitted another box after a forced recovery

**Found by** reading, and then on real boxes.

**Showed.** A token made with `--boxes 1` admitted a box, and a recovery gave that join up. It then admitted a second, and the first put itself back in the roster.
One made with `--trusted --name` admitted another machine under that name, and so gave it the authority's key.

**Cause.** Only the entries that were given up had the count, or the name.

**Fix.** The catalogue dates each recovery, by the earliest date that a leader has given since. The leader lets no newcomer in by a token from before that, if it is one that can be used up.
To count the boxes that come back would not do: a thief can keep the first away until the second has joined.
A restore from a backup needs no rule of its own while the box that joined is in reach: it has a later head, which stops the voters until they catch up or are recovered.

**Test.** `TestARecoveryEndsTheJoinTokensWhoseUsesItMayHaveGivenUp` in `internal/ledger/catalog`, which fails without the fix.

**Cost.** Such tokens must be made again after a recovery. A join and the catalogue's summary each have one more field. A leader of an earlier build, or one that was upgraded after the recovery, refuses nothing.
It goes by two clocks, so a token escapes if the one that made it was further ahead of the recovered box's than the time between the two.

**Attack.** An independent check saw the test fail with the fix undone. On real boxes both used tokens were refused. A new token and one with no limit admitted boxes, and the given-up box came back, also with a new disk.
It found old-sponsor-admits-a-used-named-token: asked through a trusted box on the build before, a new leader still let the `--name` token admit a second machine, in two runs of two.
