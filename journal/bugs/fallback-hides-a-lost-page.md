# fallback-hides-a-lost-page: after a forced recovery, a client that had seen a given-up page got the site's fallback

**Found by** an independent check of the fix for [new-epoch-hides-a-lost-version](new-epoch-hides-a-lost-version.md).

**Showed.** The client got 200 and the fallback, as if the page had never been published, once it had read 400 other names, or the fallback had been published again.

**Cause.** What the client had lost of the page was merged into a bound on the ledger's position, and compared with the fallback's record.

**Fix.** A query says when its client has seen the name at a position that this ledger lacks. Such a name is no route until it has a newer record, so it is read by itself, and refused.
A given-up tag or `Tidewater-Min-Version` counts as the page's, unless the cookies show that it was the fallback's or a release's. A lent record is checked against a given-up tag too.

**Test.** `TestAGivenUpPageIsNotHiddenByTheFallbackFromAClientThatSawIt` in `internal/frontend/web`, which fails without the fix, and `loan_test.go` in `internal/read/version`.

**Cost.** A client with no cookie, whose tag is of a given-up fallback, is refused that address until it drops the tag: nothing tells that from a lost page's.
A cookie whose lost positions have been folded now holds back some routes, as it does other names that don't exist.

**Attack.** An independent tester forced a recovery on real boxes, with a fallback, a rewrite rule, a `404.html` and a given-up release, and four kinds of client. None had a given-up page hidden.
The cost is wider than stated: a client that sends `Tidewater-Min-Version` of a given-up fallback is refused too, and publishing the fallback again helps neither it nor one with only a tag, as it did before.
