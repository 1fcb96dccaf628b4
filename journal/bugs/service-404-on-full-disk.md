# service-404-on-full-disk: a box's full disk was taken for the module's fault, and remembered

**Found by** the independent reviews of `903b918`.

**Showed.** With no room for its machine code, a good service gave 404, "no service", at that box and through its mates. It went on doing so
once there was room.

**Cause.** The engine reports its cache's errors as it does a module's, and the worker called them all "not a command". Any other failure of
a load was a lasting 502.

**Fix.** After any failure with the cache the worker compiles without it, and only that verdict is the module's. A failure is now the box's
own, and so a 503 that is tried again and sent elsewhere, unless it is known to be the module's (`sandbox.UnfitError`).

**Test.** `TestAModuleLoadsThoughItsMachineCodeCannotBeKept` in `internal/service/engine`, which fails without the fix. The case passes.

**Cost.** On a full disk each new worker compiles afresh. A damaged module is read by the engine twice.

**Attack.** An independent check read the fix and reran the case, and found nothing.
