# S3's ranges in a cut

**The problem.** Stock tools join ranges that name no version. A cut that began or ended in mid-download gave them two,
with nothing published. An earlier mend let no large version stand in at all, which refused `HEAD` and pinned ranges too.

| option | result |
| --- | --- |
| An older version stands in only if it is whole, and the newest is not. | The earlier rule. It holds while nothing changes, and joins at either end of a cut. |
| Give 412 to every bare later range of an overwritten name. | No join, but no player could seek by a presigned URL. Kept for signed reads, and extended to tools that name themselves. |
| **A bare later range gets only the newest.** | Chosen. It ends the join as a cut begins. |
| **Remember who began with a stale answer.** | Chosen, for the join as a cut ends. It holds 12,000. At first it had only `HEAD`s and ranges, for two minutes, and an independent tester joined two versions by `wget -c`. |
| **Tell a proxy's clients apart by `X-Forwarded-For`.** | Chosen. Behind a proxy, one client's stale start refused all the others, and any other's fresh start let it join two versions. |
| Refuse only on the connection that began, or only for a while. | `wget -c` comes back on another, days later. |
| Forget a start whose whole body was sent. | The box can't see what its client has stored. |
| Refuse only `bytes=N-` after a plain `GET`. | aria2 and its like begin so, and go on with closed ranges. |
| Redirect a stale start to its `versionId`. | A resumed download asks for the first URL again. |
| Remember every first range. | Not built. It would also catch a publish, but refuses a player that follows a growing file, with no fault at all. |

A client that pins nothing, doesn't name itself, and meets a publish or moves to another box can still join two, as at any HTTP server.
