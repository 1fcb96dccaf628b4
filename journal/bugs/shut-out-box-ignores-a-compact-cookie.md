# shut-out-box-ignores-a-compact-cookie: a box that an upgrade had shut out took a client backwards

**Found by** an independent tester of the upgrade.

**Showed.** In a network that had once been recovered, after `upgrade finish`, a client with cookies got an older version at a box on 0.2.0.

**Cause.** The compact cookie, which that build takes for an empty one, began with format 5. But a box that is shut out goes on serving.

**Fix.** `upgrade finish` leaves a setting, which the leader removes once every box has said that it runs this build. Cookies are compact only without it.

**Test.** `TestAnUpgradeThatShutsOutABoxIsNotWholeUntilThatBoxHasBeenUpgraded` in `internal/ledger`.

**Cost.** Until the last old box is upgraded or removed, a recovered network's cookie has room for 25 names, as in 0.2.0, and the leader asks one box every 2 s. `upgrade finish` needs a ledger that takes settings.
