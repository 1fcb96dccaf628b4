# service-long-path: a guest could hand the box text of any length

**Found by** the independent reviews of `903b918`.

**Showed.** Twelve calls to a service that opened a huge path took the box's own process from 97 MB to 895 MB. By reading, a trace with long
function names could do the same, and a site-mate could have 4,096 service names of 1 MB kept.

**Cause.** The worker passed on paths and failures at any length, and the box took reports of up to 128 MiB. `serveRegister` never parsed
its name.

**Fix.** The worker refuses a path over 4 KiB, and cuts a failure to 4 KiB. Whatever a worker says, the box takes no report larger than an
answer may be. A registration's name is parsed.

**Test.** `TestAGuestCannotHandTheBoxAPathOfAnyLength` and `TestASiteMateCannotHaveANameOfAnySizeKept` in `internal/service`, and
`TestAFailureIsToldBrieflyWhateverTheGuestsFunctionsAreCalled` in `internal/service/engine`, which fail without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check read the fix and reran the case, and found nothing.
