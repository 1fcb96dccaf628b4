# gone-origins-query-hides-a-deployed-page: a gone origin's answers to queries outlived pages, removals and their bucket

**Found by** an independent check of the fixes.

**Showed.** `/team?utm_source=mail` gave the old server's page after a deploy. So did a file that the origin had removed under `--ignore-query` (ignored-querys-old-answer-returns-once-the-origin-goes), and a deleted bucket (deleted-bucket-still-serves-its-gone-origins-queries).

**Cause.** Two earlier fixes served such an answer though its key had no record, so no listing showed it.

**Fix.** It is served only in place of its key's own fetched version. Any other URL is 404, as of the origin's removal.

**Test.** `TestWhichRecordAnswersAQueryOnceTheOriginIsGone` in `internal/read/origin`.

**Cost.** None.
