# Quotas, and purges

**The problem.** An independent check read `a/b`, `a//b`, `a///b` and so on from a bucket whose origin merges slashes.
Each became an object, the disks filled, and another bucket's publish got 507. Repeated here on 64 MiB disks, about 60
reads of 1 MiB did it. Refusing doubled slashes would mend one spelling: origins also ignore case, or answer any path
with one page.

**The ledger enforces it, in the publish's own entry.** We considered two other places, and built neither. A check at
the publishing box lets rivals at other boxes overshoot together. A sweep by the leader, as for expiry, lags by a tick,
and a rider fills a small disk in less. In the entry, 30 rivals with 100 kB each against 1 MB had exactly 10 accepted.
The default depends on the roster, and the proposer puts it in the entry.

**An eviction leaves no record.** Releasing a name's newest version normally records a deletion, so a scan would have
grown every box's catalogue for ever. The bucket's horizon stands in for it, as for a forgotten deletion. A pulled
record counts as 4 KiB at least, and there are 250,000 at most, since a tenth of 4,000 disks would be millions. A read
that finds its name gone fetches it again, and after three times says 503, but never 404.

**Two things that we got wrong at first.**

- The quota alone did not stop the attack. Bytes lie on three disks before their record commits, and 16 slow fetches of
  5 MiB still had another bucket's publish refused. Now a bucket's fetches under way share one more quota's worth.
  An answer of over 1 MiB with no length was at first taken to be as long as an object may be, which under a small quota was all the
  room, for as long as the origin cared to take. It now takes room as its bytes come, and gives up if there is none.
- One large object can evict tens of thousands of empty ones, while every box's catalogue is locked. These are the times
  for a 256 MiB object and 65,536 empty ones, one run each on a busy machine:

  | | longest entry |
  | --- | --- |
  | find the oldest, evict it, repeat | not done after 55 s: each search stepped over all the rows just deleted |
  | list them once, and evict in order of name | 1.9 s |
  | the same, but 4,096 to an entry, and 503 until there is room | 0.18 s, over 16 refusals |

**Compressed forms don't count.** A publisher can then work out exactly what fits. The price is that the disk used may
be up to three times the quota. That was later withdrawn for what is *pulled*, since any rider can
spend it: such a record now counts with its variants. A publisher's are still free.

**A purge is one small row.** Rewriting the records under a prefix would cost every box an entry's worth of work for
each. So the bucket keeps its last 64 prefixes with their positions, a pulled record says which purge its fetch knew
of, and a read compares the two. Comparing with the record's own version would be wrong: a fetch that began before the
purge can commit after it. In `TestAPurge` six boxes all gave the new bytes 0.18 s after the command ended.

A 304 is still not written down. So after a purge an unchanged object is in the state of one whose lifetime has passed:
boxes remember the answer for 8,192 names, and ask again about the rest. We have not measured that at scale.

**`rm` still means 404.** Making it a purge would leave no way to take down one of an origin's objects. It now lasts
until a purge covers the name. Those deletions are listed exactly, since merged prefixes would bring back too much.
