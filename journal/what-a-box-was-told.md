# What a late box was told

## The problem
[Excerpts](one-resolution.md) replaced loans, and three things were lost with them. Each had become a limit of promise 4, or [a known leak](bugs/late-box-is-not-told.md).
- They were only in memory, and went by request. After a second cut or a restart a box went back, even from a deletion.
- A read that was crowded out of the places for questions was served after 9 s, as if its box were cut off.
- In mid-upgrade, a late box below the other build refused every read.

An independent check also saw a late box sign a link for a revoked token. Its siblings were the service log, S3's calls on buckets and uploads, the admin port and the console:
every door that takes a token and opens no name. A service could also read a private prefix for a token that the box had been told was revoked.

## What there is now
- An excerpt is cut into *facts*: a name, an erased number, a host name, a bucket, the revoked tokens, and its own URL. It is kept if it has news of any, and a read goes by it only once it is synced.
  A view that would go back from a fact is not used. The read takes a kept excerpt that covers its URL, or asks again at once, or is refused.
- A kept excerpt carries up to three records that earlier ones gave. If its bytes are behind a cut, the box falls back on those, and not on its own.
- The box is not fresh until its catalogue has overtaken them. A lease is good for 7 s, so it could otherwise have gone back as it caught up.
- One question, for the revoked tokens, is the same for every box, and needs no place. Any answer shows that a trusted box is in reach, and a read with no excerpt is then refused.
  `Keyring.Authenticate` waits for it at a late box. Names that the box has get eight places of their own.
- In mid-upgrade both builds use the older one's real digest, so each serves what has not changed.

## Options

| option | verdict |
| --- | --- |
| Sync only a position for each name, and refuse below it. | Smaller, but after a restart it refuses all that has changed, which promise 4 says is served. |
| One position for the whole box. | A second cut would refuse everything. |
| Keep them beside the ledger, with a register among the credentials, as loans did. | Two syncs, and a lost disk loses them. |
| **One file of frames among the credentials.** | Chosen. One sync serves all that came during the last. It is there only while the box is behind. If it rots, the box answers nothing until it reaches a leader. |
| Answer any host name by a kept excerpt, if the box's own catalogue gives it to no bucket. | It would mix two positions. Only an address, and the bucket's own host names, are answered so. |
| Send a late box a filter of all that has changed since its position. | Only reasoned about. Unchanged names would need no question, so a crowd would refuse none. But erasures and forgotten deletions leave no row to scan. |

## Figures
On real processes a venue missed 7 MB of the log, and healed at 0.5 Mbit/s. From 11 s later it was asked for seven unchanged things: files, a link, a site's pages and its redirect.
Four had changed: a closed bucket, a deletion, a new host name and a new version. Each scene ran twice at most, on crowded cores.

| scene | unchanged | changed |
| --- | --- | --- |
| the venue has this build, and the rest `3984dbec` | all served, where all had been refused | 503 |
| the venue has `3984dbec`, and the rest this | the same | 503 |
| all have this build | all served | as the leader answers, but 503 for a name that was never published |
| then a second cut, and `SIGKILL` | all served | the same |

`lab/doors` now restarts a box in its second cut, adds a crowd, asks for links and logs, and fails if a box goes back at any probe. It passed 30 seeds.

**What it costs.** A box gets about 450 topics answered in an excerpt's life. If its readers want more real names than that, the rest now get 503 after 9 s, where they were served unchecked.

**Wrong guesses.** Asking nothing while the lease held, so that the box could overtake its excerpts, left reads unanswered for 7 s. It now stops only while its confirmation is under 2.5 s old.
If any newer fact overruled a read, two URLs of a busy name could starve each other. So a read need only get as far as the first news that it met.
A test of the room for 8,000 names first made a sync for each, which took minutes on a shared disk. Two soaks that ran beside it failed on an origin's fetch, as every publish took 3 to 17 s.
On real boxes a name that was never published was held for 14 s, since each resolution began its 9 s again. They now share them.

## Crowds and upgrades, again
That cost was a weaker promise than `3984dbec`'s, and so was the refusal of everything by a box that was upgraded with loans.

**A crowd.** To serve a crowded read unchecked is a wrong answer, so the check had to get cheaper. A trusted box notes when each of 262,144 slots of names last changed, at the one place where the table of names is written, so erasures count too.
A crowded box asks for the slots that have changed since its position, and then for those since the last answer. With one excerpt of each bucket's terms, that vouches for every other name. Both questions have places of their own, and neighbours share the answers.
With 1,200 names in demand, of which up to 90 had changed, about 630 reads were refused in each round, and now none is.
Questions of 256 names each were not built: no two boxes could share one, so a stadium would still be crowded out.

A read is still refused, if crowded out, where no list can vouch for it: in mid-upgrade, across a recovery, in a bucket that has new terms or a new release, when the name shares a slot with a changed one,
after about 60,000 names have changed, or when every trusted box above has restarted since the late box's position.

**An upgrade.** The box now reads its loans' names and versions, which overrule its catalogue as any excerpt does, and serves every other name. A lent name is refused until an excerpt comes, since a loan has only a digest of its terms.
If a loan is missing or damaged it refuses everything, as `3984dbec` did.

## The details, as built in 0.4.0

A box that has heard of a later position holds its reads. After half a second it asks up the tree for an *excerpt*: a trusted box's
signed copy of all that the request looks up, at one position. The request is then resolved by that alone. An excerpt that has news is first synced among the credentials, in up to 50 MB, and no URL is then answered from before it. Services and origins use an excerpt only if its settings are the box's own, and no read uses one across a recovery.
If readers want too many names for that, one answer lists hashes of all that have changed, and vouches for the rest.

A box whose disk is slow to sync is late in the same way, and once a sync has taken 20 s it serves only by excerpts.
If a read of the catalogue hangs for 5 s, it closes its riders' connections, so that they go elsewhere. With no room for entries, it still frees the files of erased versions.
