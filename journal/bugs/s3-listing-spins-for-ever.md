# s3-listing-spins-for-ever: a listing after a key and a zero byte never answered, and took a core

**Found by** an independent tester of the clients and connectors, with a fuzzer.

**Showed.** `start-after` was the last key and a zero byte. Each such request spun at a trusted box, also after its client had left.

**Cause.** A name's rows are the name, a zero and a version. So the catalogue gave that name as the one after it, and the listing passed over it and asked again.

**Fix.** The catalogue cuts a marker at its first zero, in listings of names and of versions. No name has one, so the order is the same.

**Test.** `TestAListingNeverGoesBackToTheNameThatItFollows` in `internal/ledger/catalog` fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check compared 1,500 listings of all three kinds at a real box with a model, with zero bytes in markers, prefixes and delimiters. All agreed. The test fails with the fix undone.
