# HTTP/3, late boxes, rations, and the tests that changed since `321bb46c`

An independent check, on a crowded machine. Each figure is one run unless it says otherwise.

## What broke

| bug | shown by | mend |
| --- | --- | --- |
| A stopping box cut off HTTP/3 riders on slow links, and so did `--http3=false`. A client counted as still once no write had returned for 2 s. | Real boxes, a round trip of 100 ms and 2% loss. At 12 kB/s, three of four reads ended early. | Any packet from the client is progress. None ends early, and a box with idle HTTP/3 riders stops 2 s later. |
| One download from a slow source starved a read from a healthy one. Its late chunks began the rationing, and each chunk that it next wanted made it the newest read. | The fetcher's machine, with a chunk every 400 ms: 19 of 29 reads were never asked for in 23 s. | Reads from sites that have sent nothing late go first. The wait is at most 500 ms. |
| One stolen box that asked for a chunk over and over counted as a crowd, so every other site was pointed at it alone. Since starts are spread, that reached small objects. | The holder's rule: it named the thief six times. | A box counts once. |
| A 421 said that the request was malformed. | Real boxes. | It says to ask by TCP. |

The first mend of the first went by a new round trip, which only an acknowledgement gives. It failed 2 of 60 runs, probably because packets that have been given up for lost give none, and a link that slows at once has many.
The *jam* trial of [inheriting a wait](../inheriting-a-wait.md) was not repeated after the second. Once every source's site has been late, the order is as it was.

## What held

**Early data,** on four real boxes, from a client that then sent nothing more. A public read was answered. A PUT, a DELETE, a listing, a service by two spellings, and a private read by token or link got nothing.
A private name with no proof, an escaped link or a second `Authorization` got 401, a name that is not offered 421, and a `Host` that differs a reset. A ticket from before its bucket became private was refused.
A recorded PUT and DELETE, played to every box, changed nothing. Not tried on real boxes: a link's cookie, a late box, which gives early data no more than it gives any stranger, and a browser with UDP blocked.

By the code, a client that ignores the box's probe stays in doubt, and a call that skips the first look gets an earlier fence: both only refuse. A cancel that is lost in a cut can be overtaken by the echo,
which is the documented limit of a leaving that has not reached the box, as over TCP. A recorded hello, played from its own address, has only the box's Initial packets doubled.

**Size and memory.** 270 MiB went up and came down whole over HTTP/3, as did ranges across parts. 3,000 idle connections took 61 KB each, and 2,000 unread answers on 500 connections another 80 MB.

**A crowded late box,** real, 3,000 entries behind on 1.5 Mbit/s, had about 200 reads a second of 3,500 names. Meanwhile came two `rm --prefix` of 600, 30 erasures, a private bucket, a release of 1,500 files and its rollback.
Of 17,848 reads none was wrong, or over 10 s old, and 312 were refused. The box caught up at about the rollback.

**Loans.** A real box of `3984dbec` with 12 loans was upgraded in a cut, restarted, healed beside old boxes, and cut again. It refused every name that it had been lent as changed, at each URL, and served the rest marked stale.
Taken back to the old build in the cut, it served four older versions, marked stale, and no deleted name. It served an erased version by its number, as that build always has.

**Overload** ended with its cause: a flood of publishes, starved voters, and a stalled stadium.
By the code, a box can call only itself late, and a request that is turned back is then insisted on. A stolen site-mate can keep a box rationing, which costs a burst a few round trips.

**Giving up behind a thin link** ends, since a former holder stays listed until the floor is whole. But slow sources in three sites pass for a thin link of the holder's own. In simulated time, for four versions of 8 MB:

| 200 kB/s at | without giving up | with it |
| --- | --- | --- |
| every recipient, after a wipe | 162 s, 31 MB | 96 to 116 s, 44 MB |
| every source, after a wipe | 82 s, 31 MB | 102 to 124 s, 48 to 51 MB |
| either, after a crash | 114 to 156 s | 116 to 124 s |

With two sources on 20 kB/s between them, eight runs of each took 7 to 25 minutes.

## Changed tests

| test | verdict |
| --- | --- |
| `TestOnlyAnOrderedSeries…` counts four times as long. | **Looser.** With a wish that lasts twice its time, the old form failed 3 of 4 runs and the new none. Both see thrice. `TestAWishThatIsNotRenewed…` now checks that time exactly. |
| `TestWhatWasSpentWhileADiskHadRoom…` | **Looser.** It lost its bound of twice the least price, which is back. Its waste is still a quarter of need, and was half: under [one price](../one-price.md), half costs about eight times the least by design. |
| The other tests of prices | They follow the new rule, and can't be compared line by line. A scan may waste 0.02 pieces a read, and not 0.195, and may now waste none. The model's tests kept their limits. |
| `adopted` excuses parts in lost+found. | It now does so only in a trial that has parts, so the others are as before. There it is weaker than for a file: an acknowledged write may leave some if it met a fault, and their floor is not counted. They are erased, so a live version's would then be missed by `finish`. |
| The judge's floor, dips, repeats and order | The same for a file. A part is held to each of a file's rules. Its spare upload is excused as a deploy's is, and also if some of its copies remain. |
| `storm`, `settle`, `corrupt`, `writeBy` | The same without parts, random draws included. |
| The fault check's client takes any certificate. | No test there checked one. |
| `mayHold`, the stolen stand-in, the stewards' publishes | Stricter: only the box's own upload, 90 s for 4 minutes, and 400 ms for 1 s. |
| Sparse rot | No verdict or draw has changed. Half of the rot in demand copies is now sparse, so a seed meets both kinds. |
| `TestARestartClearsUnfinishedUploads`, deleted | Uploads now outlast a restart. `restart_test.go` checks what a restart drops. |
| The known bug of an interrupted deploy's file, deleted | Mended. `lab/e2e/sites` lists and aborts such an upload. |
| The limits of size in three tests | One byte past the new limit. The upgrade's test has the old one. |
| A puller for each 304, the dashboard, the catalogue's fuzzer, releases and rollbacks, the gate's kinds | As strict, or with more cases. |
| The overload, roaming and strangers' tests, the harness, the power-loss listing, the preload and imports | Moved or extended, with the same verdicts. |
| The strangers' test over HTTP/3, which is new | Its riders go by TCP after 300 ms, where its first draft waited 2 s. So it shows that browsers are served, and only that most answers come by HTTP/3. It promises nothing to a client with no TCP. |
| `TestAThinLinkIsSpent…` lists before it considers. | The same verdict, on the same candidates. |
| The dates of lost+found allow a second more. | A date may be a second later than before. The two uploads' spans are still apart, and before the recovery, so a date from the wrong event fails as it did. |
| An origin's huge answer is 70 GB. | Past the new limit, as 3 GB was past the old. |
| The test of floating addresses gives each box a copy first. | The same verdicts. It had needed the site's only copy to be on a box that stays, which nothing promises. |
| A run on many machines goes on though a box has not settled. | **Looser,** on purpose, and left: that no longer ends the run, and is only printed. No read is excused by it, and one machine's runs still end. |

A second reading found this check's own two changes stricter: the bound on a full disk's price, and the excuse for parts. Its new test of a slow rider gives no verdict if its own process stalls for 250 ms.

## The earlier cases, on `a600dfaf`

The 27 for wrong answers, the fleet and lateness pass. Of the 146 earlier ones, 138 pass: six need 0.1.0, one is a stated limit, and one lost a demand copy as its disk filled, which is now a known issue.
Of the 33, only the eviction of a warmed file fails, as before. Of the 91, six no longer fit the protocol, and passed on `321bb46c` once adapted. In one more a publish was refused, as it is with `3984dbec`.

## Not attacked, or not timed

- No independent check has attacked the one price for guesses, with the counts of waits that it takes from gossip; the quicker fill; the longer wait for polls and the paced roll call;
  the new frames of the log of small copies; the retry at a change of seats; or the mends that the checks themselves made, such as saving a large upload's short parts again.
- The transport's changes were timed by single runs, and in groups. Going round a late box has shown no gain on real boxes. The price was timed alternately, but as a whole.
- The fading trial, guessing nothing while cut off, the gate's floor of 100 reads a second and rationing are rules beside their mechanisms.
