# old-build-acknowledges-what-the-others-refuse: in mid-upgrade, a box on 0.2.0 goes by a catalogue of its own

**Found by** a review of the fix for [differing catalogues](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** On real boxes, a publish got 201 at a voter on 0.2.0 that had lost a bucket's quota, and was 404 at an upgraded one. Such a box can also refuse what an upgraded one acknowledged, and delete its copy. By reading, the version is lost if all that had it do so.

**Cause.** 0.2.0 never compares its catalogue, which may differ if the network began before it.

**Open.** The fault is in that program, which applies each entry and answers for itself. An upgraded leader could refuse all its writes, which would end rolling upgrades and not help under an old leader. That was not tried. Upgrading the box ends it.

**Test.** `TestABoxOnTheOldBuildAcknowledgesNothingThatTheUpgradedVotersRefuse` in `lab/e2e/upgrade` is expected to fail.
