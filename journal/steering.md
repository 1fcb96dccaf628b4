# Steering: ask the neighbours, and only while somebody wants to know

Nothing told a phone which box to use, and a client that was given one URL died with that box.

**Who knows that a box is ready?** The roster doesn't: it changes by consensus, and must not churn with every restart.
The connections know who is *alive*, but a box that is catching up, or can't write its ledger, is alive too. The
choices:

| | cost | why not |
| --- | --- | --- |
| Riders' addresses in the roster, and liveness from the connections | nothing | gives out boxes that are alive and not ready |
| Every box tells its site-mates each second | 22,350 messages a second in a stadium of 150, wanted or not | grows with the site |
| **Ask a sample, while there are queries** | at most 56 questions a second from a box that is being asked, and none otherwise | chosen |

These costs are counted, not measured. The sample is drawn afresh each second, so two boxes that answer DNS for a
stadium give out all 150 (`go test ./internal/frontend/steer`). The price is that the first query after a quiet spell
waits for the answers, up to 0.6 s if a box has just hung.

**How long a dead box is given out** is the age of the look (2 s at most) and the record's life in the resolver. With
real dig behind real dnsmasq (`go test -v -run Dig ./lab/e2e/tools`), records of 2 s gave 3.1 s for a killed box and
4.0 s for a paused one. That left too little of the 5 s promised, so records last 1 s. Three runs then gave 1.7 to 2.5 s
for a killed box, and 2.0 to 2.1 s for a paused one.

**Clients shuffle for themselves.** If they took the list in order, or the next URL that they were given, all of a dead
box's readers would land on one neighbour. They send no token to a box that they have only been told of, since a stolen
box can name any URL.
