# operator-words-untrue: four small things that the operator was told were untrue

**Found by** an independent check of the operator's tools. None lost data. [A fifth](drain-overlooks-lost-files.md) has a file of its own.

| showed | cause | fix |
| --- | --- | --- |
| After an interrupted drain, `status` said to wait until the box had left its list, which it never did. | Only the command takes the last step. | The advice and the guide say to run it again. |
| `allow` of a trusted box said that it had worked, and had no effect. | A trusted box's own word is believed. | It is refused with 412, which says so. |
| `recover` with a mistyped `--data` made that directory and an empty ledger, even without `--force`. | It opened the ledger as a starting box does. | It refuses a directory that has none. |
| The guide said that an old box passes over `allow` and the end of a join token. While one leads, both fail after 20 s. | The guide left that case out. | It says so. The old build can't be changed. |

**Test.** `TestTheAdviceOnADrainSaysHowToFinishOneThatWasInterrupted` in `internal/observe/diagnosis`, and `TestATrustedBoxIsAllowedNoDisk` and `TestARecoveryMakesNoDataDirectory` in `internal/box`, fail without their fixes. The last row has no test.

**Cost.** A script that gives `allow` for every box now fails at the trusted ones.

**Attack.** An independent check saw the three tests fail without their fixes. On real boxes, an interrupted drain finished when it was run again, as `status` advised, `allow` refused trusted boxes, and `recover` made no directory. The last row was not tried.
