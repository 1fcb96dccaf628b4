# voters-at-new-addresses: voters that came back at new addresses never found each other

**Found by** the independent reviews of `903b918`.

**Showed.** After three of five voters, or two of three, were renumbered together, every box ran and every link worked, and
nothing could be published again.

**Cause.** A box dialled only the roster's address, and only a leader could change that.

**Fix.** A trusted box that is not where the roster says tells eight boxes a second, and they tell it of others that have
(`transport/moved`). All go through the same boxes in turn, so they meet in a network of any size. A hint is dialled besides the
roster's address, and the handshake shows who is there. Each teller's word is kept apart, and only first-hand word is passed on,
so a stolen box can add one wrong address, and hide none. If every box moves at once there is nobody to tell, and one must be put
back for a moment.

**Test.** `TestVotersThatMoveTogetherFindEachOther` in `internal/box`, which fails without the fix, and the test of
`internal/transport/moved`. Both cases pass.

**Cost.** One new kind of message, sent only while a trusted box's address is out of date.

**Attack.** An independent check read what a lying teller can do, and found no more than the one wrong address for each trusted box.
It saw the test fail with the fix taken out, and both cases pass.
