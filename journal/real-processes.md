# Testing on real processes

The parts are tested alone on a simulated network. `lab/e2e/` asks whether the program that people run keeps the
promises, and so it uses only what an outsider has: the command line, HTTP, signals, and the files on the disks. The
floor is counted by comparing files' bytes, never by asking a box.

## Choices

- **A network for each scenario.** Sharing one would save the start, but a start takes about 2 s, and scenarios that
  kill boxes can't share. They mostly wait, so eight run at once on any machine.
- **The promised deadlines, as they are.** `Within` fails only if a try that *began* after the limit fails, which is how
  the promises are worded, and it logs how long each wait took, so a shrinking margin shows before it fails.
- **Ready includes the voters.** The first boxes to join take the ledger's seats, and may all be in one or two sites
  until the leader spreads them. A test that cut a site at once would be testing that moment. So `dev` waits for the
  spread.
- **Ports from below the ephemeral range.** A port from the kernel can be taken by any outgoing connection while its box
  is dead, and then the box can't return. Networks hold blocks of lower ports instead. (Reasoned about, not suffered.)
- **The test cache.** The scenarios import none of the product, so `go test` would reuse a pass after the product had
  changed. The harness looks at every source file, which the cache notices.

## What the first runs showed

I expected the first run of the assembled system to fail widely. Eleven of the fourteen scenarios passed, and the other
three were mistakes in the tests: two had a flag or a message wrong, and one published again and again, waiting for an
object with no floor copy at the far end of the line. None of 50 came, because a publish favours holders that leave no
site far from a copy. It now reads from the farthest site that was given none.

Seconds, from `go test -v ./lab/e2e` with the machine busy with other work. The last run had the race detector in every
box (`GOFLAGS=-race`), and it found nothing.

| | limit | first runs | with the race detector |
| --- | --- | --- | --- |
| a floor copy follows demand | 60 | 11.1, 10.7 | 11.4 |
| then dissolves to exactly three | 60 | 8.9, 8.9 | 8.6 |
| repair after a lost disk | 60 | 12.9, 10.4 | 15.3 |
| after an old disk | 60 | 11.5, 8.1 | 16.2 |
| with all five voters dead, and one more disk lost | 60 | 44.5, 41.4 | 35.8 |
| publishing again after the leader and another voter die | 20 | 1.5, 1.5 | 1.8 |
| five live voters again | 120 | 10.0, 10.1 | 9.3 |
| rolling restart: reads / publishes, none of which failed | | 6,919 / 133; 6,868 / 162 | 4,254 / 178 |

The limits of 20 and 120 s, and the one for dissolving, are the tests' own. The rest are promised, though the promise of
repair is for a disk that returns, and the voters' scenario holds dead boxes to it too.

The suite takes about a minute, and took 66 s pinned to two cores. Five more runs in a row, at load averages up to 100
on 32 cores, all passed. The thinnest margin is repair with the voters dead, at 40 to 51 s in those five. That fits
custody's timers: up to 10 s to notice a silent holder, 30 s of grace, and 10 s for a turn.
