# certificate-takes-a-key-that-no-handshake-can-use: a certificate was taken that no rider could use

**Found by** an independent tester of the clients.

**Showed.** With a key of P-224, the command succeeded and every handshake failed.

**Cause.** The key's kind was not looked at.

**Fix.** Only the kinds that all browsers support are taken.

**Test.** `TestAKeyThatBrowsersCannotUseIsRefused` in `internal/auth/certificate`.

**Cost.** Ed25519 and P-521 can be used only in a box's own files.
