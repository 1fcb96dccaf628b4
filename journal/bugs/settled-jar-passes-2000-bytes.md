# settled-jar-passes-2000-bytes: a client that sends one request at a time may have over 2,000 bytes of cookies

**Found by** an independent check of the tests that changed with format 4.

**Showed.** Such a jar stayed within 2,000 bytes before that format. It now reaches about 2,200. No answer is wrong, and no stated limit is passed.

**Cause.** Beside a summary of up to 900 bytes, a jar keeps up to 32 notes, so that an answer which 24 others have overtaken still takes nothing back.

**Open.** A summary of 800 bytes was tried. Jars still passed 2,000, a cut-off box refused names that it now serves, and the cookies of earlier builds were no longer honoured. Fewer notes would hold a client to one position after fewer late answers; that was not tried.

**Test.** `TestKnownIssueAJarThatSendsOneRequestAtATimeStaysWithin2000Bytes` in `internal/auth/session` is expected to fail. The test beside it holds every such jar to 2,250.
