# The format entry

**Problem.** A build skips an entry that it doesn't know, and goes on. So no entry's effect could ever change: two builds would have two catalogues.
Each new rule had been squeezed into the leader's vetting, or into rows that no entry may read.

**The entry.** `OpFormat` raises a number in the catalogue, and `apply` tests that wherever a rule has changed. A new network has it as its second entry.
A later build stops before a number that it doesn't know.

## Keeping it from 0.1.0

That build would skip the entry, and keep a catalogue that lacks it, even after its own upgrade. So it must never be sent it.

| option | result |
| --- | --- |
| Refuse the former protocol once the entry has been applied | The log is readable before that, so a waiting poll could carry the entry out. |
| Hash that entry into the chain differently | An old follower then can't extend its log. But an old voter has the entry from Raft, and would sign another head: a fork. |
| **Close the former protocol's connections before the entry is stored** | Taken. It costs a second, partial decoding of each entry. Raft is the one way round it, so the entry is refused while a seat, or a trusted box that is running, has the old build. |

## Knowing that every box is upgraded

| option | result |
| --- | --- |
| A field in each box's announcement | An old leader drops it, and so does each old follower's catalogue, which then differs from the rest for good. |
| A setting for each box | Ordinary boxes may write none. |
| **The leader asks** | Taken. It asks 16 at a time, remembers who has answered, and stops at the first few that are not ready. A stolen or silent box can only delay, and `tidewater upgrade finish` passes it over. |

On six real boxes the upgrade ended 1.4 to 1.9 s after the last was ready. A loaded rolling upgrade of eight from `1134512f`, in two orders, had 13,398 reads and 248 publishes, and refused none.
The survey has not been run among thousands.
