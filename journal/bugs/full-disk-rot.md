# full-disk-rot: on a full disk, a copy that might be the last good one was deleted, and a useless one was kept

**Found by** the independent reviews of `903b918`.

**Showed.** A copy was unreadable for 10 s while the other two had rotted unnoticed. It was deleted to make room for its replacement, and the version
was gone. And two copies that were known to be corrupt were never replaced.

**Cause.** A bad copy made way if two boxes were *listed* as holders. That told neither corrupt from unreadable, nor a claim from a proof.

**Fix.** A copy that is only unreadable is never deleted to make room. A corrupt one is, once one source has re-read and hashed its own to answer that
very question.

**Test.** The three tests of `rot_test.go` in `internal/custody/repair`, which fail without the fix.

**Cost.** One more question, on a full disk. A file that stays unreadable keeps its room until the floor is whole without it, so its copy needs room
on another box.

**Attack.** An independent check put the old rule back, and all three tests failed. By reading: a stolen source can say falsely that it has re-read its
copy. That costs only a copy that is known to be corrupt, whose other chunks matter only if the third copy is bad too.
