# short-deadlines-burn-connections: with no fault, every second Go read over HTTPS missed a tight deadline

**Found by** an independent check of the second fix for [go-reads-stay-on-a-dead-h2-connection](go-reads-stay-on-a-dead-h2-connection.md), which caused it.

**Showed.** A real box was 200 ms away, and reads had 300 or 500 ms: enough for a warm connection, but not for a new one. Of 24 reads 12 failed, for 8 clients of 8. Before that fix only the first did.

**Cause.** Any missed deadline counted as a silence, even one spent on connecting. The next read then closed the warm connection, and the one after it had no time to make another.

**Fix.** That fix was undone, since its bug needs a fault and this one needs none. To count only a miss on a connection that was already in use was not built: concurrent reads share a new one, so they could still close it in turn.

**Test.** `TestADeadlineThatEndsBeforeAConnectionIsMadeCostsNoLaterOne` in `client` fails without the fix.

**Cost.** Reads with short deadlines stay on an HTTP/2 connection that has gone silent, as they did before.

**Attack.** An independent check read the change, and saw the test fail without it. It ran no real boxes.
