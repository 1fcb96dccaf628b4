# s3-self-copy-drops-tags-set-meanwhile: a copy onto itself undid a tagging

**Found by** an independent tester of the clients.

**Showed.** 6 of 6 acknowledged taggings were lost.

**Cause.** Tagging makes no version, so the copy's condition held. A tagging could also land on the version that the copy had just replaced.

**Fix.** Each names what it has read as its `Basis`, which its fence covers. The copy gets 503, and the tagging goes to the new version.

**Test.** `TestATaggingAndACopyOntoItselfLeaveTheNewTagsWhicheverOvertakesTheOther` in `internal/frontend/s3`.

**Cost.** A tagging that loses to four new versions gets 503.
