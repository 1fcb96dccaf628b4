# fast-clock-prolongs-links-and-ends-good-ones: a clock that was 25 s fast was believed

**Found by** an independent tester of wrong clocks.

**Showed.** Its box signed links that lasted 25 s too long, and gave good links and tokens 403 and 401.

**Cause.** A box believed its clock up to 30 s ahead of the voters' date, though it knew that date to about 4 s.

**Fix.** One function, `bearsOut`, holds the clock to what the date allows, for `Now` and `Latest` alike.

**Test.** `TestAClockThatIsALittleFastCountsForNoMoreThanTheVotersDateAllows`.

**Cost.** None. Until a restarted box hears its first tick, it still knows the date only to 30 s.
