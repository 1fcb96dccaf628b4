# The family of designs, and what was taken from it

Harborline asked for replicas that watch their own requests and then migrate, clone or dissolve. That idea has a
literature, and a thin one. This is what we knew of it before writing any code. Only the abstracts of Herrmann's papers
could be checked; the rest is from memory and from the projects' own accounts, and no figure below is ours unless it
says so.

| design | its idea | taken | left |
| --- | --- | --- | --- |
| Ad hoc Service Grid (Herrmann, 2007) | A replica looks at which way its messages flow. It moves toward a dominant flow, copies itself toward a distant one, and vanishes when idle. Replicas never talk. | The three rules, and a clear majority before a move. | Silence between replicas. It has no floor, and "others surely exist" is how the last copy goes. |
| Artificial hormones (Sobe, Elmenreich and others) | Requests give off a hormone, it spreads and fades, and content climbs the gradient. | News of demand that fades with distance and age: our scent. A bonus for the incumbent. | Hand-set rates of spreading and fading, which its authors found hard to tune. Each box learns what the news is worth. |
| ADR (Wolfson, Jajodia, Huang), RaDaR | Grow and shrink the set of copies by comparing reads with writes. | A wide gap between the worth that clones and the worth that dissolves. | Writes as the only brake. Immutable objects would never shrink, so copies pay rent. |
| Coral, Kraken | Offer a copy while it is still arriving; let receivers relay. | Referrals to those just served. | Trackers and hash tables on the path of a miss. |
| Owl (Meta) | Gave up on peers choosing their own sources: they chose badly, and nobody could see why. | Sources chosen by measured delay, and a reason on every decision. | The central tracker. |
| Quicksilver (Cloudflare) | Every box has the whole catalogue, fed down a tree. | All of it. A read never asks anyone which version to serve. | |
| git-annex, Garage, IPFS Cluster | Lost copies or stormed when one node judged another's copy, trusted a clock, or repaired eagerly. | A box deletes only its own copy, after stepping back; no clock orders anything; a grace before repair. | |

## The three rules are not enough

A throwaway model, made before the system, played one stream of requests against several policies (139 boxes, 20,000
objects, no queues). The rules taken literally, with a clone as a transfer of its own, gave a p99 of 63–71 ms, against
57–61 for cache tiers, and moved twice the bytes. Letting a clone ride on the read that asked for it won the bytes back
and nothing else. The p99 fell only when a miss could find the *nearest* copy (17–25 ms), and again when copies went
ahead of their readers (12–14 ms).

The reason is plain afterwards. The rules improve the reads that come *after* demand has shown itself, and the slowest
hundredth are the reads by which it shows itself. Our own model agrees: with only the three rules the p99 is 39.8 ms,
and with everything 23.8 ([ahead-of-demand.md](replaced/ahead-of-demand.md)).

## One decision that made the others cheap

In all of the family, the copies that give speed are also the copies that give safety, so every rule must be timid. We
split them. Three floor copies belong to custody, which is careful and slow. All other copies belong to placement, which
may be wrong, and whose spending rule was replaced outright without touching a promise.
