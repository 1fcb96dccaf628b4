# Buckets under faults

Releases, compression, private buckets, expiry and origins each had tests, but no judge held a record of their clients
while boxes failed. This is an independent check: their code was read as an attacker would, and `TestSoakWithBuckets`
was added to [the fault check](../lab/faults), which lists each rule.

    lab/faults/check -run SoakWithBuckets -storms 2 -seed 2 -packets stock      7 minutes, and under 3 cores

Beside the usual load, the real `deploy` and `rollback` run every few seconds, and one in four is killed. Buckets turn
private and tokens are revoked while strangers and customers read them by every door. Segments expire after 20 s, and
an origin breaks off one first answer in seven. That is about 500 reads a second on each of three networks.

## The bugs

Six were found by reading, and the last by the judge. Each has a test. None lost a version.

| what happened | why | now |
| --- | --- | --- |
| **A revoked link or token read a secret** that was published after the revocation, at a box that woke from a pause: 20 tries of 20. | The proof was checked, and then the read caught up. | It is checked again if the ledger has moved meanwhile. |
| **A stranger read a secret through a service.** | A box that took the bucket for public passed the call to one that had the secret. | The result says whether the bucket was private where it ran, and the proof is checked after the call too. |
| An observer was listed a private name's versions: 10 of 10. | The same order of steps. | The check follows the listing. S3's listings check their key again too. |
| **404 for a key that the origin has,** at a box that had been paused or wiped: 10 of 10. | It looked for an origin before it caught up. | It looks again before a 404. |
| **A deploy or rollback could happen twice,** and undo a later release. | Only the last idempotency key was kept, and a paused box may deliver a first try late. | The last 100 are kept. |
| A browser got 503 until the next publish, once a host name had moved to another bucket. | Its `ETag` was taken for a version of the new bucket's name. | At a host name it bounds the ledger's position, as a cookie does. |
| **One failed fetch refused its key for an hour,** or for the origin's `max-age`. | The failure was remembered for the lifetime that came with the answer's headers. | It stands for 2 s, as was meant. |

The first four have one cause: a request acted on what the box knew before it caught up.

## Can it fail?

The first form of the trial passed on the build that had all seven bugs. A storm seldom has a request in hand at the
moment when a box catches up, so the trial now begins by crowding round such boxes. On that build it then found 2
violations of `private` and 7 of `origin`. Its rule for origins also excused every 502, which hid most of the last bug,
and now excuses one only for 10 s after the origin broke off. The service's leak, the listing, the late deploy and the
moved host name have been shown only by their own tests.

The judge's tests have a doctored record for each rule. Five bugs were also planted in one build, with one storm:

| planted | violations |
| --- | --- |
| A rollback leaves out one name. The cookie's release is ignored. | 14 of `atomic` and 417 of `unmixed`, for the two together |
| Every form has the same `ETag`. | 10,932 of `compressed` |
| Ages are too high. | 849 of `expiry` |
| A fetch is published unconditionally. | 557 of `origin` |

## Where the new judge was changed

Its first run with the first six fixes failed twice, with seed 2 on packet links. The judge was changed for both.

- **It took a collected upload for a lost file.** Every box was killed during a deploy, which then uploaded a file
  again. The first upload was never committed, and was rightly deleted. The judge now leaves out an upload that is gone
  at the end, if another upload of the same file is still there. That other is judged as before.
- **88 good links got 503,** at boxes that had restarted with no leader in reach and a clock days ahead. Such a box
  can't tell whether a link has expired, and refuses by design, but no document said so.
  [SECURITY.md](../docs/SECURITY.md#private-buckets) now does, and the judge excuses just that. **It is a limit, and is
  not mended:** asking the boxes in reach for their clocks would serve most of those reads.

## The runs after that

Each was of three networks on packet links with stock TCP, on a busy machine.

| build | seed, storms and links | result |
| --- | --- | --- |
| without the last fix | 2, two storms | **1 violation** of `origin`: the last bug |
| without the last fix | 3, three storms, 0.5% loss and 5 ms of jitter | **4 violations** of `origin`: the same bug |
| with it | 2, two storms | none, in 530,323 reads |
| `42ea5b4` | 3, two storms, that loss and jitter | none, in 538,899 reads |

The storms of the last two drew only one old disk between them, beside 26 wipes. The default of four storms was not run.

## A leak that a later run found

    lab/faults/check -run TestSoakWithBuckets -seed 6102

At `c7788ee` that found **one violation of `private`** in 936,000 reads. A seller's token was revoked, and a page was then published.
24 ms after that was acknowledged, a service call with the seller's link got the page. The box that it came to was healthy, on the
large side of a cut, and refused the same link 200 ms later.

That box never ran the service, so it had passed the call on. The host had heard of both changes, and the box of neither. The mend
for the second bug above had covered only half of its kind: the result said whether the bucket was private at the host, and
nothing of revocations. The gap was always there. Now that the ledger's news comes in batches, two healthy boxes are often some tenths of a second apart, which probably
made it easier to hit.

A first guess was that a batch had brought both changes in mid-request. It can't do harm: a batch becomes visible under one lock, and the proof is
checked again after the read.

The rule is now that **the right is judged last, by a catalogue at least as new as the answer.** Each door was read against it:

| door | found | now |
| --- | --- | --- |
| A forwarded call: its output, a listing in it, or its refusal | **The leak.** | The result names the newest version that the service came across, or for a refusal the host's position. The client's box waits for that, and then checks the proof. |
| A service's log | It comes from other boxes too, and the token was checked before they were asked. | Each entry has its box's position. The reader's box waits up to 2 s, leaves out what is still ahead, and checks the token again. |
| HTTP and S3 listings | The token was checked just before the catalogue was read. A pause fits between the two. | It is checked afterwards too, for every document that an S3 `GET` gives. |
| `_headers` on a signed path | They were looked up after the proof was checked. | It is checked again. |
| Reads by HTTP, S3 or host name; held reads and watches; redirects, fallbacks and the 404 page | Sound. Each chooses from the box's own catalogue, before the last check. | |
| An origin's redirect or 404, and names in the console | They come from other boxes, and have no place in the ledger. | Not mended. [SECURITY.md](../docs/SECURITY.md#private-buckets) says so. |

Each of the first four has a test that failed before. Two other mends for the first were weighed, and not built:

- **Wait for the host's position.** It is simpler, but on a busy ledger most private calls would wait for news that has nothing to do
  with them, and a box that can't catch up would refuse old content.
- **Have the host judge the proof.** Nobody waits, but a host that is *behind* refuses a token that was just made, and tokens travel between boxes.

What the chosen one costs: a call that reads something which its box has yet to hear of waits for that news, and gets 503 if it doesn't
come within the call's 9 s.

At `54129e4` the same command, run once, found no violation in 863,504 reads on three networks. That shows that the wait broke no other promise.
It says little about the leak, which took nearly a million reads to show once: the tests in `internal/service` are the evidence for that.
