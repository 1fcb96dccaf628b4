# expiry-stops-a-restarted-pipelined-stream: a restarted encoder's segments were refused once their names had expired

**Found by** an independent check of the fixes.

**Mended** in the mechanism of [expiry-stops-a-pipelined-stream](expiry-stops-a-pipelined-stream.md).
