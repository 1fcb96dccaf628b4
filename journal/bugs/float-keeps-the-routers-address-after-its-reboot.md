# float-keeps-the-routers-address-after-its-reboot: a box keeps an address whose owner was off for a moment

**Found by** an independent tester.

**Showed.** By a slip, a floating address was the router's. The box took it while the router rebooted, and kept it for good.

**Cause.** An address's home yields to no rival. It can't tell a stranger from a site-mate, and doesn't remember one.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAnotherMachineHasItsAddressBackAfterItsReboot` in `internal/frontend/floating` is expected to fail.
