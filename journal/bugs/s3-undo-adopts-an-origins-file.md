# s3-undo-adopts-an-origins-file: an undo served for good what the origin had changed or withdrawn

**Found by** [an independent check](../audits/undo-origins-trash-and-floods.md).

**Showed.** On three boxes, an origin withdrew a file with 451. Deleting that marker by S3 served the file again, and no purge ended that. An old fetched version came back in the same way.

**Cause.** The repeat was a publisher's version, of which the origin is never asked. By the code, a fetched `.wasm` could then have been run. So could one that a service wrote, once its tags had been replaced, since the repeat took the later tags.

**Fix.** Nothing that an origin gave is repeated. A service's module keeps its mark.

**Test.** `TestAnUndoMakesNoPublishersObjectOfWhatAnOriginGave`, `TestAnUndoKeepsTheMarkOfAModuleThatAServiceWrote`.

**Cost.** [An upload over a fetched file could not be undone](undo-over-an-origins-file-leaves-404.md) at first, and such a module loses its later tags.
