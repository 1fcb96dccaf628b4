# presigned-write-is-taken-at-the-riders-name: a name that any box can pose as took a write

**Found by** two independent testers, of leads and of guards.

**Showed.** A signed `PUT` got 403 there, and a presigned `PUT` or `DELETE` was carried out.

**Cause.** Only the `Authorization` header was checked.

**Fix.** The port checks a write's `X-Amz-Credential` too.

**Test.** `TestAWritesCredentialIsCheckedInItsQueryAsInItsHeader`.

**Cost.** None.

The second tester's case is `presigned-write-passes-at-a-riders-name`.
