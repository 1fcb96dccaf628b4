# http3-uploads-in-line-stop-each-other: one connection's uploads all stopped

**Found by** an independent tester of clients.

**Showed.** With 94 or more of an HTTP/3 connection's uploads in line, those that had been let in got no more bytes, and 400 after a minute.

**Cause.** quic-go widens a connection's window only once a quarter of it has been read. The bodies that waited left less than that.

**Fix.** Three quarters of the window hold every first window, and three that have grown.

**Test.** `TestAnHTTP3UploadMovesThoughAllItsConnectionsOthersWaitUnread` in `internal/httpd/server`.

**Cost.** A connection may have 7.5 MB unread, where it had 4 MB. That is charged to it, as before.
