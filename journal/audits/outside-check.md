# The outside check

Runs of [lab/promises](../../lab/promises/README.md) against [the list of promises](../../lab/promises/PROMISES.md), by someone who
wrote none of the product. Every run is here, failures included. Each had four cores.

## Before the fixes: `c26a92f`

| seed | size | reads | writes | verdict |
| --- | --- | --: | --: | --- |
| 5333 | 6x3, without the newer clients and faults | 371,020 | 5,002 | **Broken.** No byte was lost or wrong. |
| 11 | 7x2, the newer faults only | 88,871 | 2,125 | **Broken,** by five known bugs, which shows that the newer rules can fail on real boxes. |

- **New, in seed 5333.** A trusted box made a snapshot for two others, and then lost its disk. It stayed at position 0 for 156 s, 140 of them with no
  fault in force. It refused every request, and 450 versions stayed on two copies (P15, P19, P27). The others went on offering it its own
  snapshot, whose pages it asked only of their maker.
- Known, in seed 5333: 21 reads got 200 and then a part, long into a cut (P10). Two boxes with clocks 40 s fast served 12 reads on links that had expired (P31).
- Known, in seed 11: retention released versions that its rule keeps (P3), a header stopped the voters (P20), a fallback stood in for a new page (P25),
  an expiry tore a release (P37), and a third of an origin's file was published (P41).
