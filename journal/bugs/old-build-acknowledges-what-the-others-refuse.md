# old-build-acknowledges-what-the-others-refuse: in mid-upgrade, a box on 0.2.0 goes by a catalogue of its own

**Found by** a review of the fix for [differing catalogues](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** On real boxes, a publish got 201 at a voter on 0.2.0 that had lost a bucket's quota, and was 404 at an upgraded one. Such a box can also refuse what an upgraded one acknowledged, and delete its copy. By reading, the version is lost if all that had it do so.

**Cause.** 0.2.0 never compares its catalogue, which may differ if the network began before it.

**Fix.** The fault is in that program, so this build does not run beside it: [a network of format 4 stops every box to upgrade](../retiring-format-4.md).

**Test.** `TestTheDisksOfEachEarlierFormatOpenWhole` in `lab/e2e/upgrade` sees a box refuse to start beside 0.2.0.
