# What became of the doubtful limits, tests and documents

An independent reading of 0.2.0 listed limits that entered the documents after a failing run, tests that failed or had been eased,
and places where the documents disagreed. Each has its outcome here, under that list's number.

## Documents that disagreed

| | outcome |
| --- | --- |
| 1. Abandoned writes | Mended for cuts. What is left is a known issue, and the guarantee has no exception. |
| 2. A refused upload | The guarantee no longer allows it in `lost+found`. |
| 3. An old disk | The five seconds after a power cut are mended. A whole image is [a known bug](bugs/k17-restored-image-serves-a-deleted-file.md), and the guarantee has no exception. |
| 4. Reads with no voters | The guarantee now lists all that are refused. Each must be confirmed as current, which nobody can do without a majority. |
| 5. What publishing needs | Three voters, of which two are up. Two alone no longer publish. |
| 6. Last copies | [They are never paced](bugs/k01-last-copies-wait-when-most-sites-are-gone.md). |
| 7. A demand copy as the last | The guarantee stands. The design no longer calls it luck. |
| 8. Clocks | [No fix is possible](bugs/k40-slow-clock-prolongs-a-link.md) for a box that boots in a cut. A join needs most voters' clocks to agree, since a token's expiry has nothing else to go by. |
| 9. A thief and freshness | The 9 s stand, given an uptime that runs through a pause. A guest whose clocks all stop has no sign of it. |
| 10. `Tidewater-Min-Version` | By itself it never gets an older object. Only a client that also sends `Tidewater-Seen` does, and the interface now says so. |
| 11. "Never published" | An expired name has no version, so the promise doesn't apply. Its 404 is numbered above all that it had. |
| 12. The disk budget | It bounds copies and uploads. The catalogue can't be refused for want of budget, or a full box would never hear of a release. |
| 13. A keeper's copy | [Mended](bugs/k02-publish-is-confirmed-with-no-trusted-copy.md). |
| 14. `/readyz` | Not changed. A new network has nothing to serve, and 0.2.0's scripts wait for the first box's 200 before they start the second. The interface says so. |
| 15. An origin that is down | The guide was too short. An origin's `must-revalidate` is obeyed, and a purge is how a takedown is ended. |
| 16. `Idempotency-Key` | [Tries no longer race](bugs/tries-with-one-key-race.md). The hour stays, since every box keeps every receipt. A request is still sent again after a try that wrote nothing: no box can undo it, so the key must be passed on. |
| 17. A bad module | The example was wrong: browsers' modules must be publishable. It now makes the call. |
| 18. Private buckets' names | No page promised to hide them. SECURITY now names the metrics too. |
| 19. The interface | It changes only to end a bug, with a step in the changelog. |
| 20. Known issues | The page says which have no test. |
| 21. Unbuilt parts | No document of the project promises them. |

## Steps of the guides that did not work

| | outcome |
| --- | --- |
| Going back from an upgrade | [Mended](bugs/going-back-from-an-upgrade-loses-versions.md). |
| The end of an upgrade | [Mended](bugs/upgrade-ends-though-a-box-has-gone-back.md). |
| A restore after a rehearsal | [Mended](bugs/restore-takes-a-rehearsals-snapshot.md). |
| A restore with venues behind NAT | [Mended](bugs/restore-gives-up-what-boxes-behind-nat-have.md) at an address that they know. For a new one, the guide has them restarted first. |
| `init --from` as root | Mended. |
| A restore's third step alone | [Mended](bugs/restore-calls-lost-versions-whole.md). |
| Adding `--days` | The guide says to give both in one command. |
