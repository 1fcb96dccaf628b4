# Announcements by anti-entropy

The board described here has since gone: see [beats](beats.md#no-flooded-board).

## The problem

A floor copy that the ledger doesn't name is [announced](named-holders.md). Two fault runs in a row each found a way in which a box
never learnt of such a copy. And since every unnamed copy came to be announced, a heal was dear: among 1,000 simulated boxes each sent
5 to 7 KB a second of announcements for as long as the run went on, and each pull listed all that its box had.

So the mechanism was read again, by someone who had not written it. Each of these now has a test in `internal/ledger/naming` or
`internal/custody/repair`. Each failed before its mend. The last two share one.

| what went wrong | why |
| --- | --- |
| A box was enrolled again with a new key, and a reader's roster was behind. | The signature failed, and the reader noted that board as taken. |
| The same box had announced under its old key. | That outranked its new announcements, and it could not verify it, so never learnt the serial to beat. |
| A box restarted behind a cut, and announced before it had heard anyone. | With no ticks it used the same serial again. The digest covered only box and serial, so two different lists looked the same for as long as the cut lasted. |
| Much was changing at once. | A box pulled from one contact at random every 400 ms. Then all its contacts differ, so news waited some seconds at each hop up the tree. |
| A cut healed. | The ticks jumped, and a reader that caught up first dropped the announcement before its renewal had come. |
| A copy was named. | Its withdrawal could overtake the entry. |
| A stand-in behind a cut took a copy. | That gave it new co-holders, which counted as answering until they were first asked. It then took itself for the large side, and repaired at once and at full speed. |
| The small side passed its grace. | Nearly every copy there seems the last, and last copies were not held to the network's rate. |

The first three, like the last fault run's, have one cause. A box remembered that it had dealt with a board, or judged by less than an
announcement's contents, and so a moment's mistake was for good.

## What was chosen

[The design](../docs/design/copysets.md) says how it works. A board is now a function of what has been said and of
the ledger: the highest of each box's announcements, in one order, of those that the roster and the tick allow. Nothing is remembered of an
exchange. Boxes whose digests differ push to each other until they don't. The rivals were reasoned about, and not built.

| question | chosen | and not |
| --- | --- | --- |
| How is the difference found? | 64 digests, and a list of the sections that differ. One change cost 574 bytes among 100 announcements and 916 among 1,000, where it had cost 1,056 and 11,862. | A cursor into each contact's changes, which is the kind of memory that had failed twice. Or a tree of digests, which grows more slowly still, but takes four or five round trips at each hop. |
| Push or pull? | Push, to each contact independently. It needs no notice that something has changed, and a contact that stalls delays nobody else. | Pull, which lets the receiver set the pace. A stolen box can now have signatures checked as often as it can call. |
| Is an announcement withdrawn? | Yes, and readers go by it for 4 s more. | Letting it expire, which halves the changes, but sends readers to an empty box for up to 50 s. |

## Fewer copies to announce

The cheapest announcement is of a copy that was never made.

- **The small side copies at its share of the network's rate, last copies too.** It is nearly always wrong to think them the last. If it is right,
  and most of the network is gone for good, the price is real: among 4,000 boxes each makes one copy in 80 s. Among twelve it makes four a second.
- **A recruit is named at once.** Its name had waited for the next poll of the holders, and the large side announced throughout a cut: 2.3 messages
  of announcements a second at each box. They are no longer among its six commonest.
- **An unnamed surplus doesn't wait for the network's rate.** That rate protects the ledger, which never hears of it.

## Figures

`go run ./lab/scale -boxes 1000 -fault 75s -after 25s`, once each, on a busy machine. Neither run broke a promise or failed a live read.

| | before | after |
| --- | --: | --: |
| Copies made by both sides | 3,765 | 1,736 |
| Of those, in the 15 s from the end of the small side's grace | 2,601 | 571 |
| KB a second of announcements in the 10 s after the heal: a box that was not cut off | 3.6 | 1.0 |
| A trusted box | 36.6 | 17.7 |
| Its messages a second for them | 54 | **91** |
| KB a second in the next 15 s: a trusted box | 29.5 | 9.6 |
| Its messages | 52 | 49 |
| The p99 in the 5 s after the heal | 39 ms | 39 ms |

Most of the 571 are the large side's, which made 679 in the 15 s before. With a cut of 100 s, a box that was not cut off sent 5.4 KB a second and then 7.1 before, and 2.7 and 2.7 after.

Among 500, 1,000 and 1,500 boxes, a trusted box sent 9, 18 and 19 KB a second in the 10 s after the heal, in 53, 91 and 109 messages. It was not run among 4,000.

**There are more messages just after a heal, and not fewer.** I had expected otherwise. The old pulls were few because they were slow, which was the fourth
bug. A push is two calls, and about half of them find nothing to deliver, since the other box is only ahead. They are bounded by a box's contacts.

A wrong guess: when the new test of the small side's share first failed, I took its bound for wrong. A sharper form then failed five runs of eight, and led to the seventh bug.

## What is left

- A listing has a sixty-fourth of the board for each section that differs. That still grows, with the number of boxes that announce.
- The 4 s for which readers go by an old announcement is slack, and no proof. A name or a renewal that is later than that leaves a gap.
- Between far sites with no leader, news still needs one of them to probe the other. So the fourth promise keeps its tenth limit.
- A box announces [at most 16,384 copies](bugs/announcement-is-capped.md), the newest.
