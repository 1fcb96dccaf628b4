# s3-lists-another-key: an S3 listing showed one key as another

**Found by** an independent tester of the clients and connectors.

**Showed.** A bucket had a key with U+FFFF, and one with U+FFFD in its place. The listing had the second twice, and `rclone copy` exited 0 with one file.

**Cause.** XML can't carry U+FFFE or U+FFFF, and Go's encoder writes U+FFFD for them with no error.

**Fix.** A page that would have such a key is refused, unless it is asked for with `encoding-type=url`. The refusal names the key.

**Test.** `TestAKeyThatXMLCannotCarryIsNeverListedAsAnother` in `internal/frontend/s3`, which fails without the fix. The case passes.

**Cost.** A tool that doesn't ask for that encoding can't list past such a key.

**Attack.** An independent tester found that the fix, as of cb7beab2, also refused a listing of plain keys whose `start-after`, `marker` or `key-marker` ends in
U+FFFF, which is a way to skip a folder. All three were answered before it.
