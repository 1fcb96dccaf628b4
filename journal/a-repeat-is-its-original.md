# A repeat is its original, and a copy keeps its provenance

**The problem.** An S3 undo publishes an earlier version again, under a new number. Each part of the system had to learn
that the two are one, and three had not: a rule erased a kept version, tags parted, and an origin's file became a
publisher's. Whether a module might run rested on two marks, `Origin` and a tag, and a copy kept neither.

## Repeats

| option | result |
| --- | --- |
| Make a repeat a link to its original's file. It would move no bytes, and count once toward a quota. | Not built. About 60 places read a link as "a release's or a service's": cookies, ETags, expiry, `expect`, fences. The copying path would stay as well, for format 6. |
| Charge a file once, and go on copying. | Refused. A publisher could fill the disks by undoing, outside its quota. |
| Erase the earlier numbers at the undo. | Refused. Those were acknowledged, and can be read by number. |
| **Count by the original, keep a file's numbers together, and keep its tags at the latest.** | Chosen. |

So the quota still counts each number's bytes, as the reference says. A repeat's date is still its own, or a mirror that
goes by dates would keep the mistake.

## Provenance

One field, `Unvetted`, and one function that makes the upload of a record's bytes, `api.CopyOf`. A service's write is
marked whatever its key, since a copy can change that. Format 6 stores no such field, so there the ledger's writer turns
it into the old tag on a `.wasm`. A copy to another kind of key and back loses the mark only until the upgrade ends.
