# mute-cut-refuses-old-version: behind a one-way cut, a read ran out of time with an old version in reach

**Found by** [the outside check](../audits/outside-check.md), in seeds 55302 and 46528.

**Showed.** Some sites heard the rest, and were not heard. In the first 11 s, 14 reads there waited 8.6 s. They were then refused, or given too old a version,
though the one that was owed was on their side. Once it was on the box's own disk.

**Cause.** A holder that is heard has 3 s to answer a question, and its silence is forgotten whenever it is heard again. A read paid that in turn: for the fetch's search,
for its own search among the older versions' holders, and again whenever it had joined a search that an older read began. Its deadline then threw away what the search had found.
If the search did end in time, the last fetch might still begin with a holder beyond the cut, or with a lead that asked one.

**Fix.** A fetch that is 2 s late has the read's other choices sought beside it, and a miss takes that result. A search that put all its own questions
is dated by its start, so a read that joins it need not repeat it. A late read fetches its start from the boxes that have just answered. It takes no less to count as out of reach.

At first, beside the change that keeps loans, that search had no catalogue, and stopped the box. The next commits mended it.

Seed 46528 still showed it with that fix, on a busy machine: 5 reads at one box. They were not traced. By reading, three ways were left for a search to outlast its read, and all are now closed.
- A holder that had ignored a question, and was heard again, was asked anew and waited for, each in its turn. It is still asked, but the search doesn't wait for it.
- A read that joined a search with older evidence made another after it. Now only searches whose evidence is as new are merged.
- A question keeps the longest time that late answers have given it, and the read went by the present one. Now a read always has time for one search.

The seed was then replayed with its 100 boxes on three cores, which were starved throughout. Of 42,702 reads in cuts, 3 broke the promise, and none was traced.
One was refused after 8.6 s with its version's plain bytes on the box. By reading, a read whose time was up could turn to an older version, and not to another encoding. Now it can.
Another was refused after 8.7 s, half a second into a cut, with an older version on its side. The third got the right version after 16 s. The seed has not been replayed since.

One way to such a refusal is now known, though not that it was that read's. A fetch is late, the search beside it is told that the holders have the newest version, and then the cut comes.
That search has found nothing else, and the one after the miss has 0.6 s, in which it waits for the same holders. So a search that finds only what is being fetched is now made once more, at the last moment
that leaves time for it and for a fetch: 5.2 s into the read, or later on a choked uplink. To have the first go on to the older versions would not do. It would say where they are, and nothing would show that the newest is out of reach.

That left a read which had no bytes for over 5.2 s from holders that answered, and only then met a one-way cut. Its last search had 0.6 s, and needs 3 to 4.
No one deadline can do: the cut may come just before it. So the deadline now bounds the fetch, and the last search has its whole time, if the box is fresh and two holders are in touch.
With no cut they answer at once, and the read is refused as before.

`TestALongTheft` failed with the same signs at `d42c56bc`, seed 10300. That was [another bug](lead-keeps-a-start-back.md).

**Test.** `oneway_test.go` in `internal/read/delivery`. Its first two tests fail without the first fix, and its next two without the second.
`TestACutThatComesAfterALateReadsFirstSearchLeavesTimeForAnOlderVersion` was the test of the open bug, and fails without the last search.
`TestACutThatComesAfterALateReadsLastSearchLeavesTimeForAnOlderVersion` fails if that search is cut short.

**Cost.** One more search for a read that is 2 s late, if its name has an older version or another encoding, and a second if it is 5.2 s late though its holders answer. Site-mates whose reads are that late may each fetch
an older version's start over the uplink. Such a read may still wait over 8 s, and over 10 s if answers are queueing for half a second or more.
A read that meets the cut so late gets its older version after about 12 s, where it got 503 after 9.
Steady readers of one name start a search each second, where they shared one until it ended.

**Attack.** An independent tester made 72 plain, gzip and range reads at two real boxes behind one-way cuts, lasting and brief. All got the right bytes within 6 s, and old versions were marked.
Bursts on a slow link [got old versions](burst-on-real-tcp-gets-old.md), before this fix as after it.
Another independent tester read the second fix, and found nothing, but ran no one-way cut of its own on real boxes. Each of the last two tests fails with its part of that fix taken out.
A third ran [bursts on thin links](lead-keeps-a-start-back.md) with and without the last search, and saw no difference. It also began a one-way cut amid 120 reads at real boxes behind 0.5 Mbit/s. Ten were refused,
against 13 before, and each of those names was refused again afterwards, so no older version seems to have been in reach. The test of the last search fails without it, and asks more than it did as a known issue.
