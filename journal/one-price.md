# One price for every guess

**Problem.** On [two unseen workloads](unseen-workloads.md#a-weekday-and-a-weekend) the p99 was 0.53 to 0.65 of nginx's on 1.4 to 1.6 times its bytes, and up to half worse than 0.3.0's.
[One budget](one-budget.md) had an account, a wall and a trial for each of nine rules, and the trial had just been made to fade, with a constant that was chosen on CI's growth check.

## Which reads were the slowest

In a real run of `homeward.py`, four of the nine sites are 17 to 32 ms from the rest. They make 24% of the reads, and made 350 of the 439 that waited over 20 ms, where 343 are a hundredth.
**The p99 stood on a cliff:** 17 ms at p98.5, and 25 at p99. Nearly all were a site's first read of something small.

- Any miss of over 6 ms was worth the same guess. So the five near sites took about half of the bytes that came ahead, to cure waits that were far below the p99.
- The far sites have few readers, and so earned few messages. The model had no such limit, and showed 11 ms where real boxes had 19 to 25.
  With the limit, a candidate that had shown 10 showed 13. 0.3.0 had no limit, and guessed half as much again. That it won for that reason was not shown apart.
- A site with a floor copy has no lead for it, and so never reported its reads. Among nine sites that hid over a third of the evidence.

## What an oracle would reach

The model was given each preloaded object's true rate in each site, as the mean of 16 other draws of the same demand. Here and below, a cell is the mean wait from p98.5 to p99.5 in ms / bytes over an ideal cache's,
whose tail is 34 and 39. Each is one seed, on which the constants were chosen, and two runs differ by about 3%.

| | `homeward` | `festival` | read of what came ahead |
| --- | --- | --- | --- |
| no forecasts at all | 30.8 / 0.72 | 32.8 / 0.67 | 50% |
| as it was | 13.0 / 1.52 | 21.1 / 1.40 | 24%, 21% |
| the oracle, at two prices | 9.9 / 1.28; 20.5 / 0.93 | 14.5 / 1.20; 25.1 / 0.84 | 33 to 37%; 50 to 52% |

**So even the oracle reads half of its guesses only at a p99 of 0.6 of the cache's or worse.** The two aims exclude each other on these workloads, and the p99 was put first.

## The changes, one after another

The *score* is the geometric mean, over six workloads, of (tail + 4) / (the cache's + 2) times bytes to the power 1.25. That is the slope at which a price trades one for the other, so a score moves little with the price.

| change | score | kept |
| --- | --: | --- |
| at first, with 3% of reads taken as slow | 0.552 | |
| sites with a floor copy report their reads | 0.551; but taking it out later cost 2% | yes |
| the forecast counts how much of a name's folder was read, here and elsewhere | 0.534 | yes |
| and of its parent folder, and of names that differ only in numbers | 0.531; 2% later | yes |
| a weight for each parent, shape and last number | 0.535 | no |
| a name is considered when it is listed, and 32 entries for each read in place of 4 | 0.510 | yes |
| a new box looks as far ahead as an old one | 0.496, by itself | yes |
| a wait costs the steps that few reads pass | 0.477, by itself | yes |
| with the limit on messages: one price, and 2 messages for each read; 4; 8 | 0.476; 0.467; 0.465, where the old rules had 0.528 | 4 |

**The cost of a wait.** Take the logarithm of the waits near p99 as the thing to lower. Saving one read then gains, in each step of waiting that it no longer passes, an amount that falls with the share of reads which do.
That one sum leaves near sites alone, guesses little where most reads miss, and guesses more as a site warms up.

| | as it was | now |
| --- | --- | --- |
| `homeward` | 13.0 / 1.52 | 10.2 / 1.34 |
| `festival` | 21.1 / 1.40 | 20.1 / 1.22 |
| `evening` | 4.5 / 1.10 | 5.8 / 1.01 |
| `fair` | 18.9 / 1.47 | 18.1 / 1.40 |
| `rush` | 9.7 / 1.30 | 8.5 / 1.17 |
| `transit` | 17.5 / 1.45 | 17.3 / 1.48 |
| `longtail` | 45.9 / 1.24 | 44.5 / 1.14 |
| `town` | 24.3 / 1.21 | 24.6 / 1.21 |
| `target` of 120 boxes | 40.8 / 1.06 | 40.2 / 1.10 |
| `match-night` | 5.2 / 1.08 | 5.3 / 1.08 |
| `weekday`, warm | 8.6 / 1.27 | 8.5 / 1.28 |
| `patchwork`, warm | 18.7 / 1.10 | 19.3 / 1.09 |
| `rides` | 4.0 / 1.14 | 4.0 / 1.15 |
| `longtail`, warm | 30.8 / 1.47 | 32.7 / 1.18 |

`evening` loses because its near misses, of about 5 ms, are no longer guessed at. Beginning the steps one lower won half of that back, for 3 to 5% more bytes on five workloads. The warm `longtail` trades along the curve.

## Real processes

By HTTP/2 on packet links, from cold, on eight cores each of a quiet 32-core machine. The builds took turns, on seeds 1 to 3. No read failed. The constants were chosen in the model, on seed 1 of each.
The new build also has [the fill's change](#a-fill-over-a-long-round-trip), and a few unrelated ones. nginx's figures are from [the first playings](unseen-workloads.md).

| | before: p99, ms | MB | now: p99 | MB | read | over nginx's: p99 | bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `homeward` | 22.2, 19.7, 24.5 | 1,144, 1,165, 1,100 | 15.0, 14.6, 14.7 | 979, 1,074, 966 | 26% | 0.41, 0.39, 0.39 | 1.37, 1.36, 1.40 |
| `festival` | 28.0, 23.8, 21.9 | 1,121, 1,122, 1,137 | 23.8, 20.2, 19.1 | 955, 997, 961 | 25% | 0.59, 0.50, 0.49 | 1.22, 1.28, 1.32 |
| `evening` | 9.8, 7.9, 8.3 | 996, 982, 1,045 | 9.6, 8.5, 9.4 | 1,000, 906, 967 | 42% | 0.19, 0.18, 0.20 | 1.04, 0.99, 0.97 |
| `transit` | 27.4, 32.0, 14.9 | 1,334, 1,242, 1,125 | 26.5, 28.5, 15.0 | 1,343, 1,254, 1,157 | 61% | not run | |
| `rush`, with an earlier form | 17.7, 16.0, 13.9 | 1,753, 1,643, 1,664 | 15.0, 15.4, 12.2 | 1,496, 1,415, 1,417 | 33% | not run | |

`evening` is up to 14% worse at p99, and better at p99.9: 28 to 31 ms, for 34 to 38. The warm workloads and `match-night` were compared only in the model.
In CI's growth check a cut-off reader's work grew 1.27 times, and a calm box among 1,000 sent 21.5 messages a second.

## What failed

- **Only raising the line of what is slow,** to 2% of reads. It moved along the same curve as a higher price did.
- **A constant price.** It spends evenly through a run, and a guess that will be made is best made early. At equal bytes it was a tenth or two worse than a price that starts low and climbs.
- **Counting waits over 1,024 reads a box.** A warming network then looked hopeless for most of a minute, which only a softer cost could make up for, and that wasted 37% on `target` for 3% of its tail.
- **Doing without the fading trial.** The cost of a wait was meant to replace it, and CI's growth check failed at 1.78. Half of its reads miss, but its objects are tiny, so even a small gain paid for them.
  250 boxes guessed much of their catalogue, and their p99 fell from 39 to 27 ms. 1,000 sent 30 messages a second in place of 23, for 2 ms. So the opening allowance is a loan that fades where over a fifth of reads miss.
  That is the old rule in one place, and its constant was again chosen with that check in mind.
- **The same cost for what a disk keeps.** Where most reads missed, a full disk stopped preferring starts, and so could never get better. A disk now goes by a fixed cost.
- **A pressure for each rule, beside the one price:** 6% worse. Listing's bytes are read late, so it looked worst when it was doing most.
- **Floor copies of small objects on the copyset that best covers the map,** out of 4 or 12, with no regard for even disks: 6% of the tail at best, on up to 6% more bytes, and half worse on `transit`. [That was found before](cheaper-misses.md).

Guessing nothing while cut off or short of CPU stays in the box's budget. Those are not prices: the bytes can't be had then.
A full disk still fetches up to 29 of 95 small objects that nobody reads, in one run of fifty, so that test keeps its looser bound. Asking for three chances in ten did not cure that, and cost up to 8% of the tail.

## A fill over a long round trip

`expect` filled 17 Mbit/s of a link of 100, at 52 ms. These are runs of `BenchmarkReadersDuringAFill`: 50 MB, to three boxes that serve 200 reads a second, on four cores of their own.

| | Mbit/s | readers' p99, ms: calm; in the fill |
| --- | --- | --- |
| guesses may owe what the link has proved in a round trip, and not only 6 ms of it | 74, 74 | 67, 71; 97, 96 |
| and they keep to three tenths of the link | 75, 75, 75 | 68, 69, 69; 92, 95, 101 |
| a site-mate's refusal no longer counts as a request's turn on the uplink, and the share is a half again | 16, 20, 16 | 68, 68, 70; 66, 65, 67 |
| and they go faster while their chunks meet no queue, kept | 33, 28 | 68, 68; 67, 67 |

The window had hidden two faults. A fill asks a site-mate first, and so had never been paced at all. And the pace is a share of a speed that lone chunks put at a third of the truth.
The rate includes a ramp of several seconds, and the wait for the last survey. A longer fill was not timed.

## The details, as built in 0.4.0

A wait costs about 1 if it leaves the site, and next to nothing otherwise.
Bytes have a price too, which is higher on a thin uplink. A copy's *worth* is its expected rate of reads, times what each would cost without
it, over its size. That cost depends on the next nearest copy, which spreads the copies out. So only hot pieces have a second copy in a site,
neighbours hold different parts of the long tail, and a full disk keeps the starts of many objects.

A guess gains only as far as it shortens the slowest few reads in a hundred, so sites that are far from a copy guess most.
All guesses pay one price for the bytes that they may waste. It climbs steeply once neighbours have left unread a third of what their reads needed, and 9 MB a box.

A read's first 256,000 bytes are asked for at once. The rest waits for room on both sites' uplinks, and guesses keep to half of the link unless they meet no queue.
