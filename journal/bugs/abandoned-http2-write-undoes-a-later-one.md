# abandoned-http2-write-undoes-a-later-one: a write that was given up over HTTP/2 replaced an acknowledged one

**Found by** an independent check of clients' records.

**Showed.** With no fault or proxy, beside an upload on a link of 1 Mbit/s. A put was given up after 3 s, and replaced the later one that another box had acknowledged.

**Cause.** The put, and behind it its reset, lay among the upload's bytes in the client's own socket. The box looked only at the frames that had come, and took the client for waiting.

**Fix.** Before a connection's fence rises, the client must answer a ping, as over HTTP/3. Its answer is behind any reset that it had sent. Every kind of change passes `Exchange.IsWaitingAt`, so calls and settings are covered too.

**Test.** `TestAStreamWhoseResetHasYetToLeaveItsClientUndoesNoLaterWrite` in `internal/httpd/server`.

**Cost.** Up to three round trips for a write over HTTP/2, and one for a call in a bucket with powers, unless the ledger has stood still since the last. A client whose answer takes over 5 s counts as having left.
