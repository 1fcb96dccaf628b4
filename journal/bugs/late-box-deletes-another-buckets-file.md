# late-box-deletes-another-buckets-file: a write at a host name went to the bucket that its box took that name for

**Found by** an independent check.

**Showed.** A `DELETE` at a site's host name got 204 from a trusted box that had yet to hear whose the name was, and deleted another bucket's file everywhere.

**Cause.** The box made a name of the URL by its own catalogue, and nothing in the entry rested on the host name. Waiting for freshness would have left 7 s.

**Fix.** An entry has its `Routes`: the host name, the bucket that it was taken for and, for a service's call, the release whose rule led there. The gate tests them, as it does tokens.
Until format 6 begins, only the box's own catalogue is asked. A call's outside request is tested where the service runs, and not at the gate.

**Test.** `TestNoRequestTakesEffectByAHostNameThatHasMoved` in `internal/ledger/catalog`, and `lab/doors`.

**Cost.** The two names, in the entry of each write that came by a host name.
