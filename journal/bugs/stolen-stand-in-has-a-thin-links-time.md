# stolen-stand-in-has-a-thin-links-time: a thief slows a repair by more than the minute that was promised

**Found by** the developer of [the deadline](stolen-stand-in-is-always-still-fetching.md).

**Showed.** A stolen stand-in is replaced after two minutes, and two more for each megabyte that it was given. For a gigabyte that is 35 hours.

**Cause.** It gets the time of the thinnest link that an honest box would not give up on, and gets it twice, since the leader takes no co-holder's word for the wait.
There is no deadline without a leader, or once a copyset has six former holders.

**A limit, since no deadline would make the data safer.** A thief that says that it is still fetching costs one real copy, and `status` shows that. The same thief can instead run the honest program,
fetch at full speed, and delete the copy when it likes. Until then it sends what an honest box would, so it meets every deadline and passes every challenge. That too costs one real copy, for as long as it likes,
and nothing shows it. [Security](../../docs/SECURITY.md) already states that limit, and trusted boxes' two copies are the answer to both.

| cure | why not |
| --- | --- |
| A proof of progress, a single wait, or a deadline with no leader | Each only moves the thief to the lie above. One that really fetches at 16 kB/s also keeps 17 hours for a gigabyte. |
| A shorter deadline | It also replaces honest boxes on thin links, and throws their work away. |
| A second stand-in after a minute, beside the first | Every large repair would be made twice, just when links are short of room. |

An independent check tried two more. To pass over a box that is slower than its link has been goes by the thief's own past. To have the sources report how much it has fetched is a proof of progress.
Stalling gives a thief no copyset, and no time, that the lie does not. So SECURITY.md now gives the real delay.

**Halved, later.** The planner now times a handover from when it saw it in its own catalogue, so the wait is no longer made twice, and it allows 30 s to begin where it allowed 60.
The first test then passes with its first limit. The argument above stands for the second.

**Test.** `TestAStolenStandInSlowsARepairByOnlyAboutAMinute` and `TestAStolenStandInThatFetchesAndDeletesCostsOnlyItsOwnCopy` pass.
The minute for each megabyte is **open**, and `TestKnownIssueAStolenStandInIsSoonReplacedHoweverMuchItWasGiven` is expected to fail. The two cases that have no deadline have no test.

**Cost.** None.
