# aborted-upload-still-fills-the-quota: pieces of an upload that was given up stayed for an hour

**Found by** an independent tester of large content.

**Showed.** After `uploads --abort`, a new upload got 507 at 140 MB of a quota of 400.

**Cause.** The box that had the first pieces never heard that the staging had ended.

**Fix.** It looks every 2 s for uploads whose staging or token has ended.

**Test.** `TestAnUploadFreesItsRoomOnceItsStagingOrItsTokenHasEnded`.

**Cost.** None.
