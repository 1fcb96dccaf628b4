# late-site-mates-hide-their-copies-in-a-cut: a late box can't find what its site-mate fetched by an excerpt

**Found by** an independent tester.

**Showed.** In a second cut, one box served a new version. Its site-mate, which had the record too, served the one before, or refused a new name.

**Cause.** A box looks for the copies that another asks for by its own catalogue alone, which lacks what it was told by excerpts.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueALateBoxFindsInACutWhatItsSiteMateFetchedByAnExcerpt` in `lab/doors` is expected to fail.
