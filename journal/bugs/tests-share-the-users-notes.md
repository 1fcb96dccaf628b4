# tests-share-the-users-notes: one package's tests failed for what another's had left in the home folder

**Found by** repeated runs of the unit tests.

**Showed.** Two tests of `deploy` in `internal/cli` failed with "an earlier write of b/k may yet take effect", in every run after one of `cmd/tidewater`'s tests.

**Cause.** The tests'. One left notes of writes in doubt in the user's cache folder, under the token that the others use. A deploy now gives up all such writes first.

**Fix.** Both packages' tests have cache folders of their own.

**Test.** Those two, unchanged, with such notes in the user's folder.

**Cost.** None.
