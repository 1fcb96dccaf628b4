# Two copies where thieves can't reach

**The problem.** A floor rests on the word of ordinary boxes. A stolen one can pass for honest until the last real copy has gone, and lineages only
changed the odds. The two tests of that passed 100 times in 100, because their accomplices were fixed, and happened never to be chosen.

    go test ./internal/custody/keep -run OnlyWithoutKeepers -count 4 -v

| theft, with the thieves drawn at random | without keepers | with them |
| --- | --- | --- |
| A holder and two more of eight boxes are stolen. The honest holders die, five minutes apart. | lost in 135 of 200 | three real floor copies in all 200 |
| Four of ten are stolen, and one draws a copy. The honest holders die. | lost in 54 of 120 | the same, in all 120 |
| One site of three is stolen, and stands in for itself. An honest holder dies. | one real copy in 24 of 24 | the same, in all 24 |

An independent check had lost the version 35 times in 100. These thieves also consent to be named, which those did not. The trusted disks in these
tests are too small for a repair to choose, so the floor has the odds that it would have among thousands of boxes.

On real processes (`lab/faults/check -run TestKeepers`), all three holders of three versions were stolen at once. Every honest box served the two that were read:
3 KB in 18 to 367 ms, and 700 KB in 1.9 to 3.6 s. All floors were on honest boxes again 47 s later, among 112 versions. Two more runs took 16 s among 34, and 107 s among 459.
With keeping switched off, all 18 reads got 503, and no copy came back.

## What it costs a publish

`tidewater dev --sites 5 --boxes 4 --trusted 1`, on three cores of a busy machine with ext4. One client publishes through each trusted box in turn: 100 of 50 KB, and then 15 of 5 MB.
Each figure is one run, and the only difference between the builds is whether keeping has begun. Bytes are in multiples of what was published, with control traffic.

| | without | with |
| --- | --- | --- |
| 50 KB, median ms | 123, 124, 122 | 122, 124, 121 |
| 50 KB, p90 ms | 193, 189, 193 | 194, 192, 195 |
| 5 MB, mean ms | 375, 409, 423 | 379, 361, 438 |
| between sites, 50 KB | 2.36, 2.26, 2.38 | 2.71, 2.62, 2.66 |
| between sites, 5 MB | 2.20, 2.14, 2.07 | 2.34, 2.74, 2.60 |
| on disk, besides the floor's 3 | 0 | 1.20 to 1.33 |

So the time doesn't show. The file is synced while the holders sync theirs, and only its folder is synced after the commit. A quarter of these boxes are trusted, so many
floor copies counted. At the target almost none would, and the cost is two copies on disk and one more crossing between sites (reasoned). A publisher with no room waits for
another keeper to fetch the bytes, which was not timed. Where every box is trusted there is no cost.

Among 1,000 simulated boxes (`go run ./lab/scale -boxes 1000 -against 250 -fault 15s -after 10s`) the five trusted ones have ordinary disks, so they are full. Each floor copy that comes then
pushes a kept one out, and sweeps never stop. Surveys took 20 KB a second of each one's 100. Five million names were not tried. By arithmetic a sweep there takes about
seven minutes, and each of ten keepers has about 130 MB of index, and 65 MB more if nothing can be kept.

## Options

These were reasoned about, and not built.

| choice | rival | why not |
| --- | --- | --- |
| The publisher's box writes the first copy. | It sends a fourth stream, to the version's first keeper. | That is a third more on its uplink, and a fourth box to wait for. |
| | A keeper fetches it after the commit. | That adds the whole transfer to the wait, and thieves that have all three copies can withhold it. It is the way only when the publisher has no room. |
| Keepers ask each other what they have. | The ledger names them. | That is an entry on every box for each copy, and for each that makes way. |
| | Each version has two fixed keepers, by hashing. | A full one leaves it unkept while others have room, and a new one moves its whole share. |
| A keeper takes a lying holder's place. | It only makes a floor copy. | Three named liars are a floor, so the new copy is the surplus, and goes. |
| | It waits for the operator to revoke them. | All reads of those versions fall on the keepers meanwhile. |
| A kept copy is read only when the floor fails. | Its box serves it like any other. | Reads would come to lean on five boxes, and the lab's would start warm. |
| Released bytes are plain files with notes. | They stay in the catalogue. | Every box would carry 30 days of what rules release. |

## Wrong turns

- A reader at first turned to a keeper one chunk at a time, and tried the floor again for each. With holders that were cut off, 6 MB took up to 197 s, and with holders that claimed it and sent nothing it was broken off.
  A box now stays with the keeper for 30 s, and the same reads take under 2 s and under 7 s.
- A rotten copy passed any challenge that fell on one of its good chunks, so a floor that had rotted in one place was rebuilt only by luck. It now answers that it has none.
- Any refusal of a challenge counted as a lie. An honest box refuses when one sender has filled its handlers, so that answer is now set apart.
- A wiped keeper got its floor copies back after the others had replaced them, and no entry told of that, so three copies stayed. The scrub now looks at those.
- Dropping a surplus had no model at first. `kept.pml` breaks the rule as it then was, in two ways, each of which left one trusted copy. A floor copy that had stepped back was
  a witness for dropping the kept copy made from it. And a floor copy could leave between a kept copy's last check and its removal. `letgo_test.go` has both on the real code.
  A box that was not named also took the names for its witnesses. It now always makes a kept copy.
- Only a publish waited for the first kept copy, so a deploy or an S3 completion that was repeated could be acknowledged with none. All now go through `first.go`.

## The details, as built in 0.4.0

A kept copy is deleted [as a floor copy is](../docs/design/custody.md#letting-go-step-back-count-then-delete). For a surplus, trusted holders in two sites must vouch.
To make room, or for a drain, three holders in two sites must, and another trusted holder unless the version may go unkept. Otherwise it stays, and a drain is refused.

A read asks the trusted holders only when the holders lack the bytes, or are late. A trusted holder then **challenges** the holders to hash a random chunk, as it also does for one version
in every 10 s. It takes the place of a holder that fails twice, and records that in the ledger. Repair then avoids that box, and `status` names it.
If no holder shows a copy, it rebuilds the floor: after 5 s, or 90 s if some are silent and the ledger has not recorded that, or has no leader.
