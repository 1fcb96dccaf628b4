# k22-lost-packets-give-an-old-version: on starved, lossy links, reads got older versions than were in reach

**Found by** the fault check, on packet links.

**Showed.** Three tests got such reads, all marked stale, and their records were not kept. They were run again with extra logging, on two starved cores. One read of
`TestAStarvedBoxBehindACutServesTheNewestVersionInReach` then got the first version where the second was due. Twelve more runs of that test passed.

**Cause.** Two were found, and each is shown in simulated time.
- In that read the neighbour was not silent, and gave the other eleven names. It had read this one just before it was paused. So either it had kept no copy, or it was never asked; the log doesn't say which.
  Only gossip tells of a demand copy, once, and a notice is lost with its connection.
- A holder was out of reach after 1 s. TCP sends a dial's lost packet again after just that long, so one lost packet could hide the only holder in reach. So could the lab, which made packets up to 1.2 s late.
  This one is from reading.

**Fix.** A box in another site has 2.5 s for the first question that it ignores. One behind NAT had 2 s for every question, and now has the usual second for later ones.
At first the 2.5 s grew in proportion with the queue. On starved links one refusal then took 7.7 s, so it is now 1.5 s more than the usual time, whatever that is.
Before a search settles for an older version, it asks the four nearest sites that need no dial.

**Test.** `TestAFewLostPacketsAreNoReasonToServeAnOldVersion` and `TestANeighboursDemandCopyIsFoundInACutThoughTheNewsOfItWasLost` in `internal/read/delivery`.

**Cost.** The first read that meets a silent holder waits 1.5 s longer for its older version or refusal. So does one that comes after a few seconds with none, if the holder is not a usual peer.
A read that falls back puts up to four more questions, and waits for them for a round trip, or at most half a second. A link that is dead for over 2.5 s is still taken for a cut.
