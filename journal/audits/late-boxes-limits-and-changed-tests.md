# What a late box remembers, two limits, and the tests that changed

An independent check, on crowded cores. It covers the changes from `ba784d13` to `3b22f8e4`.

## Late boxes
Each of these is mended, with a test that failed before.

| what broke | fix |
| --- | --- |
| A box that `3984dbec` had lent a deletion was upgraded in a cut, and served the deleted file. Shown on real boxes, with `ba784d13`. | It answers 503 until its catalogue reaches the loans' position, which `progress` has. Reading the loans would serve more, but needs their whole format. |
| In a second cut, a site's second host name gave a redirect that the first had shown to be replaced. | A path is refused if newer rules redirect or force it otherwise. Other paths are served. |
| A box forgot its excerpts by a lease that includes 2 s of a parent's word. Found by reading, and tested only at the lease. | It goes by what trusted boxes have proved. |

These held on real boxes, once each: a revoked token got 401 at the admin port and the console while late, in a second cut and after `SIGKILL`, and an emptied data directory gave 503 until the heal.
In simulated time a lost ledger kept its excerpts, and a parent that passed only the answers about tokens had nothing old served. It can have reads refused, which SECURITY.md now says.

Only read: a recovery, a full or read-only credentials folder, the sweep for stand-ins, and `sys/barge`. That lock loses no wake-up, since each unlock that sees a waiter leaves a token. It has no bound on a wait, by design,
but none of its users spins on it. NAT was not tried.

What is not remembered: across a recovery, or from the older build, a box is told only that something has changed. Cut off again, it serves what it had, marked stale, as one that was never told.
At a URL that no excerpt covers, so it does with `_headers`, CORS and rules that are not forced.

## Two limits
[The slow clock](../bugs/k40-slow-clock-prolongs-a-link.md) was refuted in part, and that part is mended. [The stolen stand-in](../bugs/stolen-stand-in-has-a-thin-links-time.md) stands.
Their three tests that were expected to fail were replaced, and are judged [below](#a-second-check-by-reading).

## Changed tests
The rest are as strict as before, or stricter.

| test | verdict |
| --- | --- |
| `lab/sim`'s `mayHold` | Stricter for erasures, and looser for a failed upload, whose file is now copied to a second trusted box. It took any box's having missed the end as an excuse, and now takes only a trusted one's. 100 seeds pass. |
| An unnamed copy on any box | It was expected to fail, so nothing that held is lost. Its successor asks less: any possible stand-in, in 30 s. A rescued copy that recruits none is still missed, and no test shows that. |
| The census's wait of 3 s | Right. It is for the box that asks, where a real deploy takes its records from its own catalogue. The holder stays blind. |
| A box passes on no unapplied entries | Narrowed to revocations, which were its stated reason. |
| A rider passes a burst; a first fill; a robbed machine; the collector's slack | They followed their mechanisms. The first has three successors, and the limit on waste is the same number. |
| The cache's reserved bytes | They equalled the disk's. They now equal what is held, and bound the disk's. |
| Prefetches leave half of the link | **Loosened.** It had four boxes, and now has one, but for guesses. The earlier test is restored, and [failed until that was mended](../bugs/site-mates-prefetches-fill-the-link.md). |
| Small objects that nobody reads | It was expected to fail at a quarter, and passes at two thirds for guesses, though the worst of 120 runs had 27 of 95. So it is mended against a lower bar. |
| A read behind a site-mate's requests | It gained 10 ms, and checks the same order. |
| The store's folder syncs | They use large copies, and the log of small ones has tests of its own. |
| Rot in demand copies | Every block rots, where one byte of each file did. So rot was met at the first chunk, and never after an answer had begun. The test of packs now has such a round too. |

## Where the guarantees promise less than at `3984dbec`
- A power cut takes back no *record*, where it said nothing that was served. That had been false.
- Twelve known issues have become limits in the table of cases. So has a thief's delay of a repair, in SECURITY.md.
- Promise 4: cut off again, a late box refuses changed names at a host name or by a rule that no excerpt covers. It refuses a read that is crowded out, which it had served marked stale.
  And one that is upgraded while far behind refuses everything until it has caught up.

## A second check, by reading
It covers `3b22f8e4` to `f9665a26`, and the first check's own edits. Nothing was run. Changed tests that are not listed are as strict as before, or stricter.

| test | verdict |
| --- | --- |
| Small objects that nobody reads | **Looser.** A quarter for all waste became a quarter on news and two thirds on none. The worst run would allow a third on none. |
| Less is tried where many reads miss | **Looser.** It asks at 40% of misses what it asked at 25%, and followed a retuned constant. |
| The busy soak | The same, but **no longer run by CI**, whose part of the fault check doesn't name it. |
| A stolen stand-in | **Looser**, to the stated limits: 240 s for 90, and two copies for three. Both had been expected to fail. Two copies are there with no repair at all. |
| The slow clock | Stricter for a right clock. No test shows the limit itself now. |
| A box passes on no unapplied entries | Narrower, by design: routine entries that are committed now go before their sync. |
| A read behind a site-mate's requests | Looser by 10 ms. Stricter in that nothing else may be asked for. |
| `span.Choose` | Looser, by design: given a count, it takes robbed machines last, where it refused. |
| A reader's rest goes before what is wanted soon | That half went with its mechanism. |
| A full port, and the crowd's two other tests | The limits are the same. The crowd was wrong: its answers in a round depended on the machine's load. |
| A holder that dies; the store's tests; the backup's revoke; site-mates' prefetches; sparse rot | As strict, or stricter. `3984dbec`'s guide already confirmed before it revoked. |

Of `b84db08c`, `f9665a26`, `3aee6251`, `ba453166` and `1287b7d6`, none was seen to give a wrong answer. These were suspected, and were mended without being reproduced on real boxes:

- `store/move.go:94`: a late rename now comes before its sync's result is known. If that sync fails, the file may have replaced a good copy, and the log is dropped.
  A kept copy that was good then still counts, since `Shelf.count` marks nothing and `OnUnsynced` is skipped. It takes two installs of one upload at once, and a failing disk.
- `store/stage.go:238`: a floor copy whose `Finish` fails is marked unreadable but not unreported, so the hook for rot never hears of it. Its sealer does get the error.
- `catalog/apply.go:48`: `1287b7d6` covers snapshots only. An ordinary edit is also visible before its watchers are told. If one edit has a commit and its erasure by a rule,
  `discardUnbound` can take the file for a failed upload's, and delete it where it should go to the trash. No sync lies in that window.
