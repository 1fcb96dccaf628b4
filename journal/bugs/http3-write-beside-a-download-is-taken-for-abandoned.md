# http3-write-beside-a-download-is-taken-for-abandoned: a waiting client was taken to have left

**Found by** an independent tester of clients.

**Showed.** An overwrite beside three slow downloads on one HTTP/3 connection got 503 in 0.2 s, after a rival's write.

**Cause.** The box asked by `TryWriteAll`, which fails at once while the client's window is full.

**Fix.** The question is buffered, and goes out when the window has room, within the same 2 s.

**Test.** `TestAnHTTP3ClientWhoseWindowIsFullIsStillAsked` in `internal/httpd/server`.

**Cost.** None. A client that takes nothing for 2 s is still sent away, and gets a fresh window on its next connection.
