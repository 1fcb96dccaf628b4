# One budget for what is fetched ahead

**Problem.** On unseen workloads Tidewater moved 1.5 to 1.75 times nginx's bytes, and 4,000 boxes read a tenth of what they fetched ahead.
A cap that was added against that made the cold p99 [a third worse](unseen-workloads.md).

## Which cap cost the p99

`evening.py`, seed 3, on real processes, by HTTP/2 on packet links. One run each, on four cores.

| | p99, ms | MB | left the site |
| --- | --: | --: | --: |
| 0.3.0 | 9.1 | 1,087 | 0.42% |
| with both caps | 12.4 | 1,033 | 1.12% |
| no cap on bytes | 13.0 | 1,020 | 1.09% |
| no cap on messages | 9.1 | 1,016 | 0.46% |
| nginx | 46.4 | 997 | 11.9% |

The cap on bytes, which was the suspect, did nothing. It was the messages: a small prefetch was charged four, and takes two.

## The accounts, as built

A piece's lead charges every block that enters its site unasked to the rule that wanted it, orders included, until a box there reads it.
Neighbours add up these accounts, and prices climb steeply toward two limits:

| who | may leave unread |
| --- | --- |
| each rule | as much as was read of it, plus a trial: 2 to 12% of what reads needed from other sites, and least where most reads miss |
| all rules | a quarter of what reads needed, or 1.2 times while disks have room. Past that, each is held to its part, by what was read of it |

A full disk takes no guess with less than one chance in five. A folder's new names are guessed at only while it is new or has readers. Messages come out of [the box's budget](../docs/design/mesh.md#background-work).
