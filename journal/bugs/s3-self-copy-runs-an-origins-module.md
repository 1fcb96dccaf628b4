# s3-self-copy-runs-an-origins-module: changing a header made a visitor's module a service

**Found by** an independent tester of guards and services.

**Showed.** After `aws s3 cp` of a bucket onto itself, a `.wasm` from the origin ran, and gave away a secret.

**Cause.** A copy kept neither of the two marks that stopped a module: its `Origin`, and a tag.

**Fix.** `Record.Unvetted` is on whatever a service writes, and `api.CopyOf` passes it on from those and from an origin's files. A copy in parts has it if any part's source did.

**Test.** `TestEveryCopyOfAStrangersBytesIsUnvettedAndNoCopyOfAPublishersIs`, `TestTheMarkOfUnvettedBytesIsKeptOnlyFromFormat7`, `TestUnvettedBytesAreNeverRunInEitherFormat`.

**Cost.** Until an upgrade ends, only a `.wasm` keeps the mark, in the place of its tags. Copies that 0.4.0 made have none.
