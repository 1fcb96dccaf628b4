# late-answer-hides-a-dropped-cookie: a jar that had dropped a note could look as if it had room

**Found by** the random histories, once they had a jar of 50.

**Showed.** It forgot a name in 24 histories of 500, and Chromium's did in one.

**Cause.** A cookie that is set twice keeps its place in the header, but is dropped late. An answer that ended such cookies took a full jar back below the count that shows it.

**Fix.** Unless the oldest note is shown to be still there, each seal counts for the notes that it ended.

**Test.** `TestALateAnswerHidesADroppedNoteUnlessItEndsOnlyTheOldestOrEndedNotesCount` in `internal/auth/session`.
