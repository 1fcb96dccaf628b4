# publisher-collapse: among 4,000 boxes, a publisher that fell behind never caught up

**Found by** [the run of 4,000 real boxes](../four-thousand.md), of build 1d4db6b.

**Showed.** One box took over half of the publishes. After 10 s they were failing, and they went on failing to the end.

**Cause.** To a box that is behind, every holder seems late. Each publish then asked up to 16 boxes, and looked at all 4,000 to choose each.

**Fix.** Stand-ins come out of a budget that successful holders fill, and each is chosen among 96 boxes.

**Test.** `TestAPublisherAmongFourThousandBoxesRecoversFromAStall` in `internal/custody/publish` runs the real publisher, with a roster of 4,000 real
receivers, in simulated time. It publishes 27 times a second, as that box did, and is stalled once for 5 s. Of the 270 publishes from 15 s after the stall:

| | refused | its core was then behind by |
| --- | --: | --: |
| neither half of the mend | 270 | 44 s |
| only the choice among 96 | 269 | 7 s |
| only the budget | 0 | 0 |
| both, as it is now | 0 | 0 |

So the budget is what ends the collapse. **The core and the pings are a model,** with no mesh or ledger. The box has a quarter of a core, since the real one
took 77% from the start. A look at a box costs 0.42 µs, which is the profile's 63% of a thread over the most looks that its publishes could have made. A handshake
costs 0.6 ms, about what `lab/scale` charges. The mend has not been run on 4,000 real boxes.

**Cost.** [Some publishes are refused](../four-thousand.md#the-mend) that were not: in a network that is all but full, and in a burst that meets a cut.

**Attack.** An independent check saw the test fail without the budget. On 14 real boxes it spent a publisher's budget in cuts, paused or killed eight other boxes, and stalled it for 5 s under load. All 2,279 acknowledged publishes had their floor.
It found a cost that is not a burst's ([spent-budget-refuses-a-lone-publish](spent-budget-refuses-a-lone-publish.md), since mended). The budget was still empty after the heal, so when eight boxes were later paused, a lone publish got 503 with a floor in reach, in 3 rounds of 5.
None did in 5 rounds with the budget full, or in 6 on a build with no budget. It did not try the collapse on real boxes.
