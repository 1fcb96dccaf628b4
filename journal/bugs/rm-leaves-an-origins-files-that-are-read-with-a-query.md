# rm-leaves-an-origins-files-that-are-read-with-a-query: `photo.jpg?v=3` outlived its takedown

**Found by** an independent tester of the clients.

**Showed.** `rm --prefix` exited 0 and deleted nothing. A plain `rm` said that there was no such name.

**Cause.** Answers to queries are in no listing, and `If-Match: *` was tested against the bare key.

**Fix.** The command lists with `?queries`, which gives such a key too. A deletion that finds no bare key goes ahead if a query of it is kept.

**Test.** `TestAKeyThatIsKeptOnlyByItsQueriesIsListedForDeletion` in `internal/ledger/catalog`, and `TestADeletionOfWhatExistsCoversAKeyThatIsKeptOnlyByItsQueries` in `internal/read/origin`.

**Cost.** None. What has never been fetched is still only the origin's to remove.
