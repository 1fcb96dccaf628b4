# deploy-keeps-old-staged-headers: a deploy ignored headers that were staged again

**Found by** an independent tester of the clients.

**Showed.** The same bytes were staged with another type and policy. The deploy was confirmed, and readers got the old headers.

**Cause.** A deploy preferred the name's present file if its bytes and `Cache-Control` matched.

**Fix.** It takes only versions with the headers that those bytes were last staged with.

**Test.** `TestADeployHasTheHeadersThatWereStagedLast` in `internal/box`.

**Cost.** Headers that were staged and never deployed go with the next deploy of those bytes, until that version is released.

**Attack.** An independent check saw the test fail without the fix. On real boxes it staged at one box and deployed at another, changed headers back and forth, and staged up to 70 versions first. Every encoding had the last headers.
After a rollback, a deploy of the same bytes brings back the headers that were rolled back, since they were staged last.
