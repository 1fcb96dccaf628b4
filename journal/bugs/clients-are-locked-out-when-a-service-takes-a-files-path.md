# clients-are-locked-out-when-a-service-takes-a-files-path: a file's readers could not read the service that took its path

**Found by** an independent tester of the clients.

**Showed.** Both clients got 503 there for good, with no fault.

**Cause.** The file's version was asked of the service, which was older.

**Fix.** A least version that came with a file's tag bounds the path, and not the service. The answer has `Tidewater-Rerouted`, by which the clients rank it.

**Test.** `TestAServiceThatTakesAFilesPathIsReadWhateverTagsItGives` in `client`.

**Cost.** None.
