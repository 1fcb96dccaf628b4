# drain-skips-a-publishs-trusted-copy: a name was taken for a copy

**Found by** an independent review of the design.

**Showed.** A publish got 201 as a drain began, with no trusted copy.

**Cause.** The record's holders may include a trusted box that has only just been named.

**Fix.** The publish goes by the boxes that sealed the upload.

**Test.** `TestATrustedBoxThatIsOnlyNamedDoesNotStandForATrustedCopy`, in `internal/custody/keep`.

**Cost.** None.
