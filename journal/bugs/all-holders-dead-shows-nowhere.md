# all-holders-dead-shows-nowhere: a version whose three holders were all dead was in no gauge

**Found by** an independent tester.

**Showed.** Three of eight real boxes were killed. Once the other versions had been repaired, `floor_copies_short` and `floor_versions_lost` were 0 everywhere and `fsck` passed, while 21 to 30 versions had no copy on any running box.

**Cause.** [A version was answered for](silent-loss.md) by its named boxes, or by the trusted boxes once every name had left the roster. A dead box is still enrolled, and only its co-holders watch it.

**Fix.** Each trusted box goes over the catalogue, and sees that every record has a name that answers (`repair/rollcall.go`). If none does, twice and 20 s apart, it answers for that version as for one whose names have left.
A box that is cut off itself shows nothing. On real boxes all 24 such versions were then in the gauges, in `status` and in `fsck`.

**Test.** `TestAVersionWhoseHoldersAreAllSilentIsShownUntilTheyReturn` in `internal/custody/repair` fails without the fix. `TestTheSmallSideOfACutShowsNoVersionAsLost` guards the other way.

**Cost.** A trusted box now reads its catalogue while idle, about a thousand records a second at most, and calls holders that it has not heard for a minute. It opens at most one connection in 10 s for that.
So a small network shows such a version in about two minutes, and one of thousands of boxes may take hours. With over 64 dead boxes only some of the versions are counted.
The large side of a cut shows the versions that are wholly on the small side, until the heal.

**Attack.** An independent check cut real networks for two or three minutes. With 3 of 7 sites cut off, the small side showed the large side's versions as lost, in both runs (`small-side-shows-versions-as-lost`); that cleared within 10 s of the heal.
A box that was cut off alone showed none. While idle, with 8 warm peers, a trusted box sent under 1% more than before among 12 boxes and among 40. Among 40 it dialled 54 times in three minutes, against 34. The test fails without the fix.
