# deploy-repeated: deploy said that nothing had changed while its release was live, and rollback then did nothing

**Found by** the independent reviews of `903b918`.

**Showed.** A box died between a deploy's commit and its answer. The retry was told to upload again, failed, and printed
"The bucket is as it was". And after one folder was deployed twice, `rollback` succeeded and changed no file.

**Cause.** The census came before the look at the idempotency key. The command forgot that an earlier try had gone
unanswered. A repeated deploy made the release before equal to the present one.

**Fix.** A box catches up with the leader, and then looks the key up first. Once an offer has gone unanswered, every
failure of the command says that it may have happened. A bucket's history keeps the last release that differs in bytes,
headers or rules, and a rollback goes back to that, or says that there is none.

**Test.** `TestADeployWhoseOfferWentUnansweredNeverSaysThatNothingChanged` in `internal/cli`,
`TestTheEarlierReleaseIsTheLastThatWasDifferent` in `internal/ledger`, and
`TestAReleaseIsNotAcknowledgedForBytesThatAreLost` in `lab/e2e/sites`, which fail without the fix. The case prints
"deploy told the truth" twice, and that the rollback went back.

**Cost.** A round trip to the leader for each offer, and one more field in a bucket's history.

**Attack.** An independent check saw the case pass in its three forms, and deployed at every stage of an upgrade of real boxes. It found
nothing.
