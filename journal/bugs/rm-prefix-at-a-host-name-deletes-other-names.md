# rm-prefix-at-a-host-name-deletes-other-names: `docs/docs/old/a` went in place of `docs/old/a`

**Found by** an independent tester of large content.

**Showed.** The command said that it had deleted two names, which were still served.

**Cause.** Listed names were sent as paths, which at a site's host name are keys.

**Fix.** It uses only the URLs that say that they are no site's, and is refused if there is none. To send keys there would go wrong as soon as it failed over to another URL.

**Test.** `TestRmPrefixDeletesJustItsNamesOrFails` in `internal/cli`.

**Cost.** One more request to each URL.
