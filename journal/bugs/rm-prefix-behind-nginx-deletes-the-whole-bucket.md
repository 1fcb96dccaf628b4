# rm-prefix-behind-nginx-deletes-the-whole-bucket: `rm --prefix site/.` deleted every name

**Found by** an independent tester of the clients.

**Showed.** Behind a stock nginx the command exited 0, with the bucket empty.

**Cause.** The prefix ended the path, where a proxy removes a last dot. Nothing tested that a listed name had the prefix.

**Fix.** The client sends only as much of a prefix as no proxy changes, and drops the names that lack the rest. `rm` checks that a name with doubled slashes arrives as it is, and `sign` that its prefix did.

**Test.** `TestRmPrefixDeletesJustItsNamesOrFails` in `internal/cli`.

**Cost.** Such a prefix lists its whole folder. `purge` refuses a prefix that ends in such a dot.
