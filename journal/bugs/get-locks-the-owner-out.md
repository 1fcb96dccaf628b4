# get-locks-the-owner-out: `get` took a file from its owner, and replaced the file behind `/dev/stdout`

**Found by** an independent check of the fix for [get-replaces-a-link](get-replaces-a-link.md).

**Showed.** Run by root onto another user's file of mode 640, `get` left it root's, so its owner could not read it. `get NAME /dev/stdout >> log` replaced the log, and what others then wrote to it was lost.

**Cause.** That fix kept the mode but not the owner or group. And it followed every link to a plain file, and renamed over that.

**Fix.** The new file gets the old one's owner and group, where the caller may set them. A path that leads to the command's standard output is taken as `-`.
A path to another open descriptor, such as `/dev/fd/3`, is still a link to a file, which is replaced.

**Test.** `TestADownloadKeepsAFilesOwnerAndGroup` in `client`, which needs root, and `TestGetAddsToTheFileThatIsItsStandardOutputAndDoesNotReplaceIt` in `internal/cli`. Both fail without the fix.

**Cost.** None.

**Attack.** An independent tester ran `get` as root onto another user's file, and onto `/dev/stdout` and `/proc/self/fd/1`, appended to a log or piped, with and
without `--json`. The owner, group and mode were kept, and so was the log. The owner's test fails without the fix.
