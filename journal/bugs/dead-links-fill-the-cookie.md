# dead-links-fill-the-cookie: 404s under a dropped rule got a client refused files that nothing had changed

**Found by** an independent check of [a fix](browser-goes-back-to-an-old-rewrite.md), which caused it.

**Showed.** A release dropped `/blog/* /a 301` in a cut. A client with cookies had 404s for 300 paths like `/blog/post7/`. The cut-off box then refused it unchanged files in other folders.

**Cause.** Each path's rule was noted in that path's own folder, so folding raised the cells of every folder. And every read looked its rule up.

**Fix.** A rule is noted in its path's top folder, so all the dead links below one raise one cell. A box that has a file at a path, and no redirect, no longer looks the rule up: only a redirect or a deletion can take a file's place, and those are noted by their release and their name.

**Open.** Hundreds of dead links in as many top folders, as under `/:year/post`, still raise every cell. Noting the rule's prefix was considered: for such a rule that is `/`, so one 404 would hold back the whole site.
The earlier fix stays, since the old bug was worse: it gave a wrong answer after one read, and this is a refusal after hundreds, at a box that is cut off.

**Test.** `TestDeadLinksBelowOneFolderDoNotHoldBackTheOthers` in `internal/frontend/web`, which fails without the fix. The case passes on real boxes. `TestDeadLinksInManyTopFoldersDoNotHoldBackOtherFiles` shows what is open.

**Cost.** The cookies are as long as before. Once that top folder's cell is raised, a cut-off box refuses the client redirects, stand-ins and 404s at any depth below it, and below the top folders that share its hash.
As with any busy folder, it also refuses the files of the folders that share the hash, and in one case of 32 the release's position is among them, and so the whole site.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. It also deleted pages in a cut, or deployed redirects and rewrites over them, in 15 combinations. The cut-off box never gave a page to a client that had seen it replaced, and its statuses were those of `3bf9247d`.
