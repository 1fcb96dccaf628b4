# One resolution of each request

## The problem
A box that was behind had a trusted box's *opinion* on a name, or a *loan* of its newest record, and used that with its own host names, settings and rules.
Each door made its own checks, and a read looked its host name up four times. Thirteen bugs were a new record beside an old setting, or a door that skipped a check.
Three more were found after those had been mended: [a deletion in the wrong bucket](bugs/late-box-deletes-another-buckets-file.md), and
[a closed file by its number, and a new site's home page](bugs/late-box-serves-a-closed-file-by-its-number.md).

## What there is now
- `frontend/resolve` is pure. A view and a request go in; the host name's site, the target, its bucket's settings and the doubt come out. `read/version` chooses the version by the same view.
- A view is the box's catalogue, or an *excerpt*: all that one request looks up, cut in one view of a trusted box's tables, and signed.
- A door goes by its own catalogue first. If the box is late, the reader ends the read with `api.Outdated`, and the door begins again with a catalogue, and a gate, that have only the excerpt.
  So a hit pays nothing, and no look-up in a door can reach the box's own settings by mistake.
- A write carries its `Routes`, which the gate tests.

## Options

| option | verdict |
| --- | --- |
| Delete loans, with nothing in their place. | Measured earlier: [51 s to visibility at 5 Mbit/s](bugs/heal-refuses-everything.md). |
| Sign the finished answer. | Only reasoned about. It depends on the client's link, cookies and `Accept`, so it could not be shared, and tokens would cross ordinary boxes. |
| Have the trusted box resolve the path, and sign what it looked at. | Only reasoned about. It saves a round trip when rules have changed, but the ledger would call a frontend, and two builds would have to resolve alike. |
| **The late box names what it looked at, and asks again if the excerpt leads it to other names.** | Chosen. A second round is needed only for a new host name, new rules or a deleted page. |
| Choose the view before the door starts. | Only reasoned about. The wait, its limits and the holding of reads are in the reader, and would have been there twice. |
| Keep the asker's nonce in the signature. | Then no answer can be shared without a chain of nonces, and a wait at each hop. |
| **No nonce. Refuse an excerpt below the furthest head that the box knew of 6 s ago.** | Chosen. A thief that also hides every newer head has cut the box off, which it always could. It needs no clock. |

## What trusted boxes pay
Each box on the way merges equal questions, and gives an answer for 2 s. In simulation (`go test ./internal/ledger -run LateSite -v`):

| a site wants, for 20 s | questions that reach trusted boxes |
| --- | --: |
| 5 topics, at each of 2 boxes | 30 |
| 5 topics, at each of 12 boxes | 30 |
| 1,000 topics, at each of 4 boxes | 1,336 from the busiest box |

A trusted box signs at most 256 a second, once each; it had signed up to three times for every question, with no bound of its own. A site's rules and revoked tokens are sent only to a box that lacks their hash.
It has not been run with thousands of boxes.

A hit makes as many allocations as before, and takes as long within the noise of a busy machine: `go test ./internal/frontend/web -bench 'Read$'`, three alternate runs, gave 5.5 to 6.5 µs before and 5.7 to 6.6 after,
and at a site 12.6 to 13.9 before and 9.2 to 12.8 after. With a query, which no ready answer serves, five runs gave 4.8 to 8.2 before and 4.7 to 8.5 after.

## What was given up
This has since been [won back](what-a-box-was-told.md).
Loans were synced before they were used, with a register on the other disk. An excerpt is only in memory, until the catalogue has overtaken it.
So a box that is cut off again, and then restarts or is asked by another URL, serves its own older version, marked stale, and refuses the clients that saw the newer.
Until a restart it refuses, by any URL, a name that an excerpt has shown to be deleted.
Keeping excerpts on disk would not close that, since they go by request and not by name.

Services and origins are still run by the box's own catalogue. They take an excerpt's record only if its settings are the box's own, which is what a loan did.

## The seeded test
`lab/doors` moves host names, closes buckets, revokes tokens, erases versions and deploys rules while three boxes lag. After each change it records what the leader gives to about 90 requests.
Each answer of a late box must be one of those, or 503; from 10 s on it must be the last, and nothing that exists may be refused. A second test reads the doors' source for paths and look-ups that no request reaches.
No module runs in it, since a worker process needs real time.

**Wrong guesses.** Its first run showed that a path in another bucket than its host name's was refused by the box's own catalogue, before any excerpt was asked for.
Of 30 more seeds, some showed a rule from an excerpt leading to the box's own older module, an S3 listing with the CORS of before its box caught up, and two excerpts that led a request to each other.
They also showed a box that got no entries at all forgetting, for seconds at a time, that it was behind: it asked the box that had offered them less often than an offer lasts.
Its first writes never reached the gate: ten seconds behind, a box mostly refuses them itself. So each round now also writes just after a host name moves.
