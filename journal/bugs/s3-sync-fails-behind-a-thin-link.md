# s3-sync-fails-behind-a-thin-link: one `aws s3 sync` failed at an idle box

**Found by** an independent check of [a fix](overload-waits-in-two-lines.md).

**Showed.** Behind 8 Mbit/s, 18 of 24 files of 1.5 MB failed. 0.2.0 took them all, in 123 s.

**Cause.** The fixes for overload refused whatever would wait 20 s. The tool's ten open uploads were enough for that, though it sends no more until one ends.

**Fix.** Only a line of over twelve, or a wait at the gate, is an overload. In a shorter line an upload may wait for 55 s. On a link that needs longer for ten files, the tool must be told to open fewer.

**Test.** `TestAThinLinkTakesTheTenUploadsThatAnS3ToolKeepsOpen` in `internal/custody/publish`.

**Cost.** The first twelve uploads of an overload may be refused later.
