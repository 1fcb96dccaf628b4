# claimed-disk-draws-the-floor: a stolen box drew most new versions, and its join token then took all three copies

**Found by** the independent reviews of `903b918`.

**Showed.** One of 15 boxes restarted with `--disk-mb 9000000000000`, and held 70 of 100 new versions. It was revoked, three more joined with the token in its flags, and 100 of 100 were lost.

**Cause.** The roster took any box's word for its disk, at any time. A join token was checked by its signature alone, so nothing could count it or end it.

**Fix.** An ordinary box's disk is fixed as it joins, when the operator vouches for it: by the token's `--disk-mb`, or else by what it has then. It can announce less, and more only after
`tidewater allow`, which `status` advises. So an honest depot keeps its size. The ledger records which token admitted each box, and counts it against `invite --boxes`. A token ends when a box that it admitted
is revoked, or by `token revoke`. `tidewater dev` gives each box a token that is bound to its name.

**Test.** `TestAJoinTokenIsCountedAndCanBeEnded` and `TestAnOrdinaryBoxIsBelievedAboutItsDiskOnlyAsFarAsItWasAllowed` in `internal/ledger/catalog`, and
`TestAStolenBoxGainsNothingByItsDiskOrItsJoinToken` in `internal/box`, which fail without the fix. The case prints `the stolen box held 20% of new versions, and 0% were lost`, or thereabouts.

**Cost.** A larger disk in an ordinary box takes one more command. Revoking a box ends its site's token. Two new kinds of entry, and earlier builds apply neither those nor the limits, so join and resize
nothing in the middle of an upgrade. A token with neither `--name` nor `--boxes` still admits any number, until it is ended. [Sponsoring has a file of its own.](holder-sponsors-accomplices.md)

**Attack.** An independent check tried the honest flows on real boxes: a smaller disk, a replaced one, a larger one with `allow`, a counted token, and a restart with an
ended token in the flags. One was wrong: a new machine that took a drained box's name was held to the old one's disk. A new token now vouches afresh, which is a line of the second test.
