# dead-links-fill-the-cookie: 404s under a dropped rule got a client refused files that nothing had changed

**Found by** an independent check of [a fix](browser-goes-back-to-an-old-rewrite.md), which caused it.

**Showed.** A release dropped `/blog/* /a 301` in a cut. A client with cookies had 404s for 300 paths like `/blog/post7/`. The cut-off box then refused it unchanged files in other folders.

**Cause.** Each path's rule was noted in that path's own folder, so folding raised the cells of every folder. And every read looked its rule up.

**Fix.** [A site has one number](../site-paths.md) for its rules, index and fallback, so any number of dead links make one entry.

**Test.** `TestDeadLinksInManyTopFoldersDoNotHoldBackOtherFiles` in `internal/frontend/web`.

**Cost.** A box that has missed a change of rules refuses that client every folder, redirect, fallback and 404 of the site, and not only those that the change bore on.
