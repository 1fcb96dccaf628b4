# Readers of the catalogue take no lock

**Problem.** A change held the store's lock for writing. A release of 20,000 files held it for 0.7 s, and with it every read that missed the cache of newest records.
Among 4,000 starved boxes even a short change cost each reader a turn of the scheduler, often under a lock of its caller's.

| option | |
| --- | --- |
| Stage a change apart, and lock only to merge it. | Not built. The hold is shorter, but every change still stops every reader. |
| Two tables that take turns. | Not built. It doubles 40 MB, and the writer waits for a reader that the scheduler has put aside. |
| Copy the list of leaves for each change. | Not built. That is 400 KB, 50 times a second. |
| **Two levels of lists, copied on their first change after a snapshot.** | Built. |

`go test ./internal/ledger/catalog -run xxx -bench ExpiringPublish -benchtime 100000x -benchmem` allocates 10.6 KB for a publish, where it took 7.0. Its time was lost in a busy machine's noise: 52 and 67 µs, against 65 and 78.

The lock had given three things for nothing:

- **The summary, roster and buckets were in step with the rows.** They are now one value inside the snapshot. A function that reads a view takes them from there, since the catalogue's own may be later.
- **No reader could cache a record that a change had just outdated.** To put it and then check would show it to others for a moment. So a reader caches only while no change is under way, and only if its snapshot is the present one. It tries that lock, and never waits for it.
- **No page was freed under a reader.** A flush now waits for the readers that began before it. Neither changes nor later readers wait with it.

## Measured

An ordinary box serves 1,000 hits a second on one bucket, while another gets a release of 20,000 files. Six real boxes on eight cores, and each figure is one release.

| | before | after |
| --- | --- | --- |
| the slowest hit while the release is applied, ms | 473, 416, 362; 430, 415, 403 | 10, 13, 49; 47, 53, 9 |

The last three runs of each, and the first three of the new build, also had a hit of 100 to 184 ms in their second second, before the release. An earlier build had 26 to 53 there. That was not traced.
