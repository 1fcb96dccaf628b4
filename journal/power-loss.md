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

    bin/powerloss list SITE BOX DATA > listing      # then sha256sum of floor/, but small copies now wait in a log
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

## With deletions, releases and roaming readers

The ledger's and the store's disk code changed again, so an independent check cut the power 45 times on 7717c50. Seven
virtual machines of 2 cores had a box each, five of them trusted, in three sites 10 to 20 ms apart. The eighth ran
`publish` as before, at about 500 a second when all was up, and beside it:

    bin/powerloss churn SECONDS history URL... > acks2
    bin/powerloss judge URL... < history

`churn` replaces and deletes 32 names, publishes and deletes others once, and deploys a release every few seconds.
Twelve readers change box at every read, by cookie, header or `ETag`. `judge` holds their answers, and a last read of
every name at every box, against what was acknowledged. The cuts were drawn at random, about 7 to 9 s after the last
restart, but for the last few of each run, which were aimed. Boxes were started again by the same command, most after 1
to 3 s.

| | first run, 360 s | second run, 300 s, on the same disks |
| --- | --- | --- |
| cuts of one box (of those, aimed at the leader) | 14 (3) | 3 (1) |
| cuts of a site; of all seven at once | 4; 8 | 12; 4 |
| restarts, each ready with no help; the slowest | 82; 4.8 s | 60; 4.6 s |
| acknowledged versions; deletions; releases | 118,043; 7,634; 47 | 60,446; 3,955; 55 |
| reads by roaming clients; those refused with 503 | 220,806; 1 | 152,178; 247 |
| longest wait for any acknowledgement after a cut of the leader | 1.5 s | 1.5 s |
| the same after a cut of all, the 2 s until the restart included | 7.5 s | 8.7 s |

**It found no bug.** All 178,489 versions were read back exactly. Each was on three boxes in two sites, both at the end
and when the disks were listed after each run's last cut, before any box was started. No deleted name came back, no
reader went backwards or got an old version unmarked, and no number was given twice. In the end every version had
exactly three floor copies. At all 142 restarts a file that was never synced had lost every line.

**Why there were two runs.** These cuts don't restart the kernel, and a box trusts its unsynced `progress` record
[while the boot is the same](../docs/design/ledger.md#an-old-disk-and-a-second-ledger). So in the first run 18 restarts
took their disks for old, and waited for 1 to 21 entries from others. That is safe, but is not what a real cut does. In
the second, every start was shown a new boot, and none did:

    unshare -m sh -c 'mount --bind NEW_UUID_FILE /proc/sys/kernel/random/boot_id && exec tidewater serve ...'

In the second run one site also lost power while it was cut off from the others. Its boxes became ready inside the cut,
and served what they had, marked stale. 237 of the refusals came from them, while the readers went on to newer versions
elsewhere. The limits above still hold: these disks can't show a missing sync of a directory, or a torn write.
