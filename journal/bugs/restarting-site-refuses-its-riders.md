# restarting-site-refuses-its-riders: when a whole site restarts, its riders are refused for a few seconds

**Found by** [a run of one station](../the-stall-in-a-site.md#a-whole-sites-restart).

**Showed.** The station took 1.45 to 3.6 s to serve again.

**Cause.** No box takes connections while it is down, nor until it has opened its disk. Only then does it know whether a site-mate would serve its riders sooner.

**Open.** Two parts of a start were made cheaper, which took nothing off the wait. Taking connections at once would hold riders who could have gone to a site-mate, at every restart of one box. Clients that know another site fail over.

**Test.** `TestABoxThatIsStartingWithNoSiteMateToServeItsRidersRefusesNone` in `internal/box` is expected to fail.
