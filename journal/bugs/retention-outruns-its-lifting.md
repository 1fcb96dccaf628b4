# retention-outruns-its-lifting: versions were released after `retain --off` had been acknowledged

**Found by** an independent tester of the operator's tools, by reading.

**Showed.** On three real boxes a rule was lifted in the middle of a scan, six times. In three of them 255 or 256 entries followed the acknowledgement.
In the ledger's tests a raised limit and a lifted expiry each lost 256 versions too.

**Cause.** The scan read the policy, and then submitted a page of releases as ordinary writes. A change that was already in the log, or got there first, did not stop them. They were even tried again with the next leader.

**Fix.** A change of a bucket's rule or expiry is now vetted in the bucket's lane, as a deploy and a rollback were. A page takes one turn in that lane: an empty entry, a second
look at the policy, and then all its releases at once, in that term only. The policy has the time of the last deploy, so a file that a deploy has just renewed is spared too.

**Test.** `TestNothingIsErasedOnceItsRuleIsAcknowledgedToBeLifted` in `internal/ledger` fails without the fix, in each of its three ways.

**Cost.** One more commit for each page of up to 256 that releases anything, and for each change of a rule or an expiry. Such a change, or a deploy, may wait for one page. A leader on an earlier build still has the bug.

**Attack.** An independent tester lifted a rule in the middle of a scan six times on three real boxes, and no release followed an acknowledgement. The scan
takes buckets one after another, so the extra commit makes expiry, which is promised within 30 s, up to 34 s late with 45 buckets and 66 s with 250, where it
was 31 s and 46 s.
