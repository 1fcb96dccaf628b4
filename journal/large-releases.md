# Large releases

**The problem.** A release listed every file in its entry, and applying that wrote every link. So it had at most 20,000 files, and each box's ledger stood
still meanwhile. `deploy` kept 32 files in flight and sent its whole list with each offer, so 20,000 tiles took two minutes. What an interrupted one left was in no listing.

## What was chosen

- **One staging.** A staging is a row in the catalogue that holds a reference to each of some staged versions, by label. A deploy's labels are keys, and a large
  version's are parts. No box has any state of its own, so a restart loses nothing and any trusted box can go on.
- **The manifest is rows,** one for each name. A deploy's staging has only the differences from it, and so has the earlier release. A redeploy of one file writes a handful of rows on each box.
- **The entry names the staging,** and the position at which a trusted box began to check that its root was the publisher's. The ledger tests three numbers: that
  the staging, the release and its files have not changed since.
- **The links are owed.** The entry notes a *switch*. The three searches of the names table (`descend`, `at`, `seek`) then find each link as if it had been written, and sweeps
  write 512 an entry. A change to a name settles that name first. Nothing above the catalogue knows: reads, listings, S3, services, excerpts and backups were not changed.
  A test plays one history in format 5 and in format 6, and compares every record after every sweep. A release's expiry is a switch too.

These were weighed and not built, so they have no figures:

| option | why not |
| --- | --- |
| The manifest as an object, with only its root in the ledger | A cold read would first fetch a page of it, and a box in a cut could not serve files that it holds. Retention, listings, S3, fences and late boxes would each need to read manifests. Every file has a row anyway, for its copyset. |
| A whole manifest for each release | Simpler, with no differences. But a redeploy of one tile would write 200,000 rows on 4,000 boxes, and delete as many. |
| Writing the links ahead, hidden | A link's version is the release's position, which is not known until it commits. With any lower number, a position would no longer demand all of a release. |
| Tiles packed in large objects | A tenth of the CPU for a first deploy. But hashes, caches and placement are all by version, and one changed tile would move its neighbours. |

## Only on proof

A lease alone is no proof. Voters that are put back from images may have lost an acknowledged commit and kept its staging, and that looks like any election.
So a lease erases only if the leader that saw the staging's last use still leads. Otherwise the members go to `lost+found`, as they do at once in a recovery.
The price is that an upload which nobody aborts, and which lies through an election, has to be erased by hand.
