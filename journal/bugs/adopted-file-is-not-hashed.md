# adopted-file-is-not-hashed: a rotten file held up the floor of a version in `lost+found`

**Found by** the simulation, at seed 27.

**Showed.** The version had two good copies 16 s after its adoption.

**Cause.** A holder hashed its file only if it had offered that itself.

**Fix.** Every holder hashes its file when it hears of the adoption.

**Test.** That seed, which depends on the build. There is no other.

**Cost.** None.
