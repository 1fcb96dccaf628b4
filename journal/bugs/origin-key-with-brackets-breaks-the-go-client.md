# origin-key-with-brackets-breaks-the-go-client: the clients' spelling had versions of its own

**Found by** an independent tester of the clients and origins.

**Showed.** After `List`, `Get` of `menu (1).json` got 503, and `IfMatch` never held.

**Cause.** The clients escaped a key differently from the box.

**Fix.** Both spell it as the box does. The box still keeps other spellings apart, since an origin may.

**Test.** `TestAKeyIsSpeltAsItsOwnTargetAtAnOrigin` in `client`.

**Cost.** Clients must be upgraded.
