# Cutting the power

A killed process loses nothing that the kernel has, so no test on one machine shows that an acknowledged publish was
really synced. This one ran on six virtual machines. Five had two boxes each, and were a site each. Their data and
credentials were on a disk whose unsynced writes are thrown away when the power is cut. The sixth was the client, and
stayed up.

    go build -o bin/ ./cmd/tidewater ./lab/powerloss
    TIDEWATER_TOKEN=... bin/powerloss publish 150 URL... > acks

That keeps 48 publishes under way, through all ten boxes: up to 40 KB, and one in a hundred up to 2 MB. It made about
2,100 a second.

| time | what was done | what was seen |
| --- | --- | --- |
| 23 s | Two machines lost power, the leader's among them, and were started 6 s later. | Acknowledgements stopped for under 2 s, and then went on at a quarter of the rate until the two were back. |
| 63 s | **All five lost power at once,** under full load. | A file on each that had been appended to ten times a second, and never synced, had none of its 600 or so lines. So writes really were lost. |
| | Before any box was started, every file under `floor/` was hashed. | All 116,927 acknowledged versions were intact on three boxes in two sites. |
| 86 s | All were started. | Publishes were acknowledged again 8 s later. |
| 150 s | Every acknowledged version was read back through a box chosen at random, and the floors were hashed again. | **235,733 acknowledged, and none missing, changed or below its floor.** No version number was given twice. |

The floor is listed before the restart so that repair can't hide a loss. On each machine, and then on the client:

    find DATA/floor -type f | xargs sha256sum | awk '{print "SITE BOX", $1}' > listing
    bin/powerloss floor listing... < acks
    bin/powerloss read URL... < acks

It found no bug. On these disks any sync also saves every earlier create and rename, and no block is half written, so
the test can't see a missing sync of a directory, or a torn write. Those are left to the tests on a simulated disk. The
links were not shaped, and nobody read during the cuts.

## Again

The ledger has changed since, so the test was repeated on af41802, with machines of 2 cores, at about 1,000 publishes a
second. Two machines lost power at 22 s, the leader's among them, and no whole second passed without an acknowledgement.
All five lost it at 60 s, and the unsynced files were again empty. Before any box was started, all 58,052 acknowledged
versions were on their floor. Publishing resumed 4 s after the start. In the end **126,034 were acknowledged, and none
was missing, changed, below its floor or numbered twice.**
