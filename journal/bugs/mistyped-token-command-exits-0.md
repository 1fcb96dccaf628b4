# mistyped-token-command-exits-0: `token rm ID` printed the help, and the token lived

**Found by** an independent tester of the operator's tools.

**Showed.** The command exited 0.

**Cause.** cobra takes an unknown word after a command that only groups others for a request for help.

**Fix.** One function gives every such command, `completion` too, a refusal.

**Test.** `TestEveryCommandRefusesStrayWords` in `cmd/tidewater`.

**Cost.** `tidewater token` alone now fails, as `upgrade` did.
