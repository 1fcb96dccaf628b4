# One standing for a late box

## The problem

After a heal on a thin link, a site's boxes kept forgetting that they were behind, and served old versions and closed buckets at once, for up to 49 s.
Three scripts showed it, at 0.3 to 10 Mbit/s. The excerpts were right whenever they were asked for. But a box asked only while an *advert* stood: one for each
other box, with a life of 5 s, which a site-mate renewed only together with entries.

## What it is now

Two facts, in `ledger/follow/standing.go`, where there was a table of adverts:

- **What the box lacks.** The furthest position that it has been shown. Only reaching it ends that, or a later confirmation, which shows that the head was of another history.
- **When it last had a sign of those entries.** Answers, an answer's bytes, pages and excerpts all come in by `noteSign`. A site-mate passes its last sign on with its age, counted from the asker's sending, so no circle of boxes can renew one.

## Options

| option | outcome |
| --- | --- |
| Hold reads for as long as the box is behind | Not built. A box that is cut off again must serve at once. |
| Have every read at a box with no lease ask for an excerpt | Not built. In a plain cut that is up to 128 questions a second from each box, for nothing, and a site's first riders still find no answer waiting. |
| One shared question, asked while the box is behind, whether or not anybody reads | Kept. It is the question about revoked tokens, which each box on the way merges. |
| Count anything that is heard from the box that made the offer | Not built. A wiped box is heard too, and has nothing to give. |
| Pull a backlog in the bulk class | Built, and taken out. Of 200 changed names at 1 Mbit/s, 119 were still refused, against 103 before. The queue is beyond the sender, where classes mean nothing. That bug is open. |

## Wrong guesses

- That the rule which re-asked a lapsing advert could simply go. With a stuck pull, a site's first box then had a sign only every 5 s, and its mates lapsed in 5 runs of 20. It now sends its parent a bare poll in each round, and they lapsed in none of 20.
- That any bytes from a polled box were a sign. Site-mates send each other riders' chunks, so a late site that was cut off again held every read for 9 s, without end
  (`riders-downloads-make-a-cut-off-site-hold-its-reads`, found by an independent tester). Bytes now count only in a pull from a box that has said it is ahead.
- That looking beyond the site could be added to the glances. A site's second box then sent 12 polls into a cut in 30 s, where 7 are allowed. It takes the place of the glances that left the site.
