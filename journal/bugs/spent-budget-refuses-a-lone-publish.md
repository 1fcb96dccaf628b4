# spent-budget-refuses-a-lone-publish: a burst in a cut cost a later publish its stand-ins

**Found by** an independent check of the fix for [publisher-collapse](publisher-collapse.md), which caused it.

**Showed.** Of 14 real boxes, one was sent 300 publishes while it was cut off. 14 s after the heal, eight others were paused. A lone publish then got 503
with a floor in reach, in 3 rounds of 5. Nothing was lost.

**Cause.** Only a holder's success filled the budget for stand-ins, so it stayed empty until the next publishes, however much later those came.

**Fix.** Time fills it too, by two a second. That doesn't grow with the load or with the network, so an overload still can't feed itself.
On real boxes, no publish was then refused in 5 rounds.

**Test.** `TestABurstInACutCostsNoLaterPublishItsStandIns` in `internal/custody/publish` fails without the fix.
`TestAPublisherAmongFourThousandBoxesRecoversFromAStall` is unchanged, and still has none refused from 15 s after its stall.

**Cost.** A publisher whose holders all fail looks for stand-ins twice more each second. An empty budget takes 128 s to fill by time alone, so a second
burst that meets a fault sooner has less in hand than the first had.

**Attack.** An independent check saw the test fail without the fix, and tried to bring the collapse back, in the simulation of 4,000 boxes only. The publisher recovered from stalls of 30, 60 and 150 s, and from one of 5 s at twice the rate.
After the two longest, it took a few seconds more than without the fix: of 27 publishes a second, 2,058 were refused against 2,024, and 5,170 against 5,078. Each was run once.
