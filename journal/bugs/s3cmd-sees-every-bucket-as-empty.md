# s3cmd-sees-every-bucket-as-empty: s3cmd found no objects in any listing

**Found by** an independent tester of the clients.

**Showed.** With no fault, `s3cmd sync` made an empty backup and exited 0. With `--skip-existing` it overwrote an object, and with `--delete-removed --force` it deleted the local files.

**Cause.** Each entry of a listing repeated S3's namespace. That is valid XML, but Amazon spells it on the root alone, and s3cmd cuts just that one out of the text.

**Fix.** Every answer has the namespace as an attribute of its root, and nowhere else.

**Test.** `TestAListingSpellsItsNamespaceOnce` in `internal/frontend/s3`, which fails without the fix. On real boxes s3cmd lists, syncs and deletes rightly.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. By reading, the older test of the namespace only had its request moved to a function, and is as strict.
