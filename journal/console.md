# The console: seeing a network that has no centre

No box knows where the copies are, so a map has to ask. The question was how to ask 4,000 boxes without becoming the load.

| way | cost | |
| --- | --- | --- |
| Every box reports to a collector | always paid, and grows with the network | reasoned only |
| The browser asks every box | needs a route and a token for each | reasoned only |
| One box asks all the others each second | 4,000 connections from a box that keeps a few dozen | reasoned only |
| A tree of boxes that merge answers | all fresh, but a cut hides a whole branch, and every box works every second | reasoned only |
| **One box asks 32 sites a round, through one box in each** | bounded; at 500 sites a report may be 16 s old | built |

Rounds are started by the page's own requests and not by a timer, so there is nothing to stop when the viewer leaves.
A test counts the messages: 32 sites a second with 50 viewers, and none in the 30 s after.

**The layout** is stress majorisation on the shortest paths through the measured round trips. Distances are raised to a power
below one, since `dev`'s sites lie on a line and would otherwise be drawn as one. With 500 sites and 4,000 boxes in memory
(`go test -run FiveHundred -v ./lab/e2e/console`, on a busy machine) the map was complete after 19 s, and recognisably the eight
railways that it was made from. Laying it out blocked the page for 0.25 to 0.7 s, eight times while the sites were first heard from; it is then done once a minute.
The other updates took 80 ms at most. It has not been tried on 500 sites of real processes.

**The trail** under the map is there because a map only shows now. A still of the trail shows copies following the train, and a floor copy moving.
