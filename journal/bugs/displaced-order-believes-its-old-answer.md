# displaced-order-believes-its-old-answer: a site was sent none of a stream for some seconds

**Found by** repeated runs of the unit tests: `TestAWideLinkTakesTheTopOfTheTreeFromThinOnes` failed 7 times in 400.

**Showed.** A box, and those below it, were not sent the next versions, though it had a parent. Their readers had to fetch them.

**Cause.** Boxes renew their orders at the same moments. A parent took one's renewal, and then displaced it for a wider site. The end of the order was handled before the renewal's answer, which gave the box its parent back.

**Fix.** If the box that is being asked ends the order meanwhile, it is asked again at the next review, within 250 ms.

**Test.** `TestAChildThatIsDisplacedAsItsRenewalIsAnsweredMissesNoVersion`. The first test is unchanged, and passed 600 times.

**Cost.** One more call in that case.
