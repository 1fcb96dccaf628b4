# rm-with-a-padded-number-releases-another-version: `rm --version 000063` released version 51

**Found by** an independent tester who tried public bug reports.

**Showed.** The command exited 0. Likewise `--quota 1,5GB` set 15 GB, and a token with a last newline failed as "no box could answer".

**Cause.** The flag library reads integers as Go source does, and the library for sizes drops commas.

**Fix.** One pass over all the commands has each numeric flag read as decimal, so a new flag can't forget. A size with a comma, or one that rounds to nothing, is refused. Tokens are trimmed.

**Test.** `TestEveryNumericFlagIsReadAsDecimal` in `cmd/tidewater`; `TestASizeIsReadAsItWasMeantOrRefused` and `TestATokenWithALastNewlineIsSent` in `internal/cli`.

**Cost.** `0x10` and `1,000MB` are refused.
