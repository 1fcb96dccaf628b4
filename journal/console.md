# The console: seeing a network that has no centre

No box knows where the copies are, so a map has to ask. The question was how to ask 4,000 boxes without becoming the
load.

| way | cost | |
| --- | --- | --- |
| Every box reports to a collector | always paid, and grows with the network | reasoned only |
| The browser asks every box | needs a route and a token for each | reasoned only |
| One box asks all the others each second | 4,000 connections from a box that keeps a few dozen | reasoned only |
| A tree of boxes that merge answers | all fresh, but a cut hides a whole branch, and every box works every second | reasoned only |
| **One box asks 32 sites a round, through one box in each** | bounded; at 500 sites a report may be 16 s old | built |

Rounds are started by the page's own requests and not by a timer, so there is nothing to stop when the viewer leaves.
A test counts the messages: 32 sites a second with 50 viewers, and none in the 30 s after.

**The layout** is stress majorisation on the shortest paths through the measured round trips. Distances are raised to a
power below one, since `dev`'s sites lie on a line and would otherwise be drawn as one. With 500 sites and 4,000 boxes
in memory (`go test -run FiveHundred -v ./lab/e2e/console`, on a busy machine) the map was complete after 19 s, and
recognisably the eight railways that it was made from. Laying it out blocked the page for 0.25 to 0.7 s, eight times
while the sites were first heard from; it is then done once a minute. The other updates took 80 ms at most. It has not
been tried on 500 sites of real processes.

**The trail** under the map is there because a map only shows now. A still of the trail shows copies following the
train, and a floor copy moving.

## From one object to what is wrong

The first console explained one object. At 500 sites it was unlabelled dots and a table that stopped at 50 rows, and
cutting one site of five turned all five red. That was because a site was red if it *reported* trouble, and every
holder reports a copy that lacks its companion. `status` had its own rules, and asked only the nearest 256 boxes.

Now each box adds one line about itself to its site's report, and one pure function, `diagnosis.Diagnose`, turns the
lines into findings for both. It blames a box or site only for what would be mended there.

**Which side of a cut?** These were reasoned, and are scenarios in `diagnosis_test.go`.

| blame | |
| --- | --- |
| whoever doesn't answer | From behind a cut it accuses 499 sites. |
| the side without the leader | Wrong when the site that is cut off has most of the voters. |
| **the side with fewer sites, and on a tie the one without the leader** | Built. It may be the viewer's own. |

A site is asked through one box, whose death must not pass for a cut, so three are tried. A test of the view from
behind a cut at 300 sites failed at first: the box hadn't yet asked its own site, and so saw only sites that were down.
It now asks its own first, in every round.

**History** could be kept by the page, by the box that serves it, or by every box. The first two have nothing from
before someone looked, unless the questions never stop. So each box keeps 61 samples, and a site's are added up on
request, twice a minute at most. They count back from now, so a wrong clock doesn't shift them. The price is that a
dead box's hour dies with it: the charts can't show who was down.

**The busiest objects** were to come from placement's counts. But those go back most of a day, include site-mates'
reads, and would take a scan of 120,000 entries under the lock that every hit takes. A ring of the last 256 reads,
written under that lock, costs 1.0 to 1.3 ns a read (`go test -bench Sample ./internal/placement/engine`).

**Old builds** drop the lines that they don't know from a site's report. So a site's boxes are tried in turn, one each
visit, until one gives lines. Asking them all at once would dial 4,000 boxes at the start of an upgrade. Until then an
upgraded box counts as left, which is the safe way to be wrong. With 5 of 15 real boxes upgraded from 5201550, the
console and `status` both counted 5.

### On 500 real boxes

`tidewater dev --sites 100 --boxes 5`, on 8 cores of a busy machine, in Chromium. One run.

| | |
| --- | --- |
| From opening the page until every site was heard from | 4.1 s |
| One box killed, one paused, one failing reads and a site cut: until a new page listed all four | 5.1 s, and no other site was marked |
| CPU of the box that served the page | 0.8% of a core before, 1.4% with it open |
| Connections that it opened for that | none; at 100 sites it had a warm one to each |
| `status`, all well | 0.15 s |
| `status`, with those faults | 5.5 s |
| `status`, from behind the cut | 18.6 s, and it blamed its own site |

With 4,000 boxes in memory, a picture takes the box 7 to 8 ms and is about 210 kB, once a second for each viewer. The
list of every box is 766 kB, every 3 s while it is shown (`go test -bench Picture ./internal/observe/overview`).
Three faults among those 4,000 were all on the first page after 17 s.

### What it can't do

- A client can make a box "fail requests" by asking it for a version that doesn't exist yet, since that is a 503.
- It believes what boxes say. A stolen one can lie about the boxes of its own site, and about what is busiest.
- It has no verdict on a box that is only slow. Sort the boxes by their wait.
- Each of these views is one box's. It doesn't ask a third site whether it can reach one that is silent.
