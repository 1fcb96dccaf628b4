# link-cookies-crowd-out: a player's ninth playlist in a folder had its segments refused

**Found by** an independent tester of the clients.

**Showed.** A player opened twelve playlists of one private folder, each by its own link. From the ninth on, every segment got 403.

**Cause.** A request may have eight signatures verified. Those were the first eight cookies, and a jar sends the oldest first.

**Fix.** A link's prefix is read before its signature is verified, and only those that say they cover the name count toward the eight.

**Test.** `TestAPlayerMayHaveACookieForEachOfManyPlaylists` in `internal/auth/private`, which fails without the fix. The tester's script passes.

**Cost.** None.

**Attack.** An independent tester opened 120 playlists of one folder on a real box, each by its own link, with one cookie
jar. Every segment was served, and a name that no link covered was refused.
