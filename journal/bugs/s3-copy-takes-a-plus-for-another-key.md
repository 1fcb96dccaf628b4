# s3-copy-takes-a-plus-for-another-key: a copy got another key's bytes

**Found by** an independent check.

**Showed.** `s5cmd mv` of `a b` copied `a+b`, and deleted the real source.

**Cause.** `x-amz-copy-source` was decoded as a path.

**Fix.** It is decoded as at Amazon, for whole copies and parts.

**Test.** `TestAPlusInACopysSourceIsASpace`.

**Cost.** A client that sends a real plus unescaped gets the key with a space.
