# dead-site-mate-pins-the-floor: demand drew no floor copy to a site whose own holder had died

**Found by** an independent check of the fix for [dead-name-pins-the-floor](dead-name-pins-the-floor.md).

**Showed.** A box died, and its copies were made again in other sites. Its site-mate then read them steadily. None of 16 was drawn in 75 s, where 60 are promised.

**Cause.** A dead box stays named. The reader took it for the nearest copy, and told nobody else. And a holder that had been told would have found that the site had its copy already.

**Fix.** Both go only by the holders that are in reach. All 16 were then drawn within 26 s.

**Test.** `TestDemandDrawsAFloorCopyToTheSiteOfADeadHolder` in `internal/read/delivery` fails without either half.

**Cost.** If the dead box returns, its site may have two of the copies until one of the four is let go.

**Attack.** An independent check read the fix, and had demand and deaths come at random in real networks with two to four boxes in a site. It did not set up this case on purpose.
The only versions that were not drawn to a box in the network were those of *dead-rover-with-no-stand-in*, as far as their copies' histories show: see [dead-name-pins-the-floor](dead-name-pins-the-floor.md).
