# abandoned-reads-queue: one rider sought and left, and the site's reads stalled for 40 s

**Found by** the independent reviews of `903b918`.

**Showed.** A rider made 150 seeks in a long clip, faster than the uplink could carry what was read ahead for them. After the rider had
left, other riders' reads took 40 s.

**Cause.** A box can't call off what it has asked of its site's lead. The lead kept every such request in its queue for the uplink, in
order, with no limit.

**Fix.** A box gives a lead up after 5 s, so the lead drops a request that has waited that long without being made again. The queue holds at
most 5 s of requests.

**Test.** `TestAReadDoesNotQueueBehindWhatASiteMateAskedForAndHasGivenUp` in `internal/read/fetch/machine`, which fails without the fix.
The case's slowest read now takes 2.4 s.

**Cost.** None. While the seeking lasts, the later chunks of other reads can still wait up to 5 s.

**Attack.** An independent tester ran the case again, and its slowest read took 2.1 s. Bursts at two site-mates on a link of 1.5 Mbit/s had transfers broken off, and at times twice their bytes crossed the link.
A box with no mate broke some off too, so that was not traced to this fix.
