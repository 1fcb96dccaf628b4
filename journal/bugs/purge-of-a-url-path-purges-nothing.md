# purge-of-a-url-path-purges-nothing: a purge spelt as a URL succeeded and did nothing

**Found by** an independent check.

**Showed.** `purge assets/north%20map.png` exited with 0, and the old file was still served.

**Cause.** The fix for patterns was too narrow.

**Fix.** A prefix with an escape, a stray slash or dot, a fragment or a pasted margin gets 400, unless some key does begin so.

**Test.** `TestAPurgeThatIsSpeltAsAURLIsRefusedWithTheKeysSpelling`.

**Cost.** Such a key that was never fetched is purged by a shorter prefix.
