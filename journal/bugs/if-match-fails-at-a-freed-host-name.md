# if-match-fails-at-a-freed-host-name: the right ETag got 412 for good

**Found by** an independent tester of the ledger.

**Showed.** At a host name that was once a bucket's, every write with a read's own tag was refused.

**Cause.** The condition cleared some parts of a tag and compared the rest, and a new part was not cleared.

**Fix.** It compares only what names the bytes.

**Test.** `TestATagFromAFreedHostNameIsGoodForAWrite`.

**Cost.** None.
