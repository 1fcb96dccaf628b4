# Tests that changed with format 6

An independent check read each removed or changed line of the tests below, from `9f0b9ec6` to `3612f1d6`, and asked whether it is as strict as before.
It ran only what it changed. Unit tests outside the three commits named here were not read.

## The lab's client (`bd5c00ef`)

A read that stops at `Tidewater-Retry: later` ends as `refused`, which counts as failed. Each later try has `Tidewater-Try`, by both protocols and for every system.
Nothing else changed. **One case was lenient, and is mended:** a `later` was ignored if another box had sent bytes since that try began. The read could then end `ok`, or ask a further
site-mate. Now every `later` ends it. The new test fails without that.

## Origins and S3

| commit | edit | verdict |
| --- | --- | --- |
| `e27e1b34` | Calls of renamed functions, in four files of `read/origin`. | As strict. |
| | An `Expires` of now, with a `Date` a minute old, lasted a minute, and is now due. | As strict. RFC 9111 counts that minute as age, and a new row keeps the case of a clock that is ahead. |
| | Test origins send `max-age=3600`, where they sent nothing. | As strict: that was the default. The new default has its own tests. |
| | A `private` redirect was expected to get 502. | The behaviour changed. A redirect that sets a cookie takes its row, and nine readers must each get a `Location` of their own. |
| `b50835f6` | A copy's source is escaped as a query. | As strict. A bare `+` now means a space, and a new test has all three spellings. |
| | The fake box's `Erase` records its deletion first, and only if that version is still the newest. | As strict. No assertion changed. |
| `aadf6c3f` | It only adds a test. | |

## The live player

**Looser, and left so.** The test asked for a median under 2 s behind, and 9 s of play in 10. It now asks for 9 s of play in 40, by blocking reloads, with no error.
Both lost conditions are speeds, and `BenchmarkHLSJSBehindTheEncoder` reports them. CI doesn't run that, so it would not notice a player that is seconds late, or stalls.

## The fault check, the simulations and the judges

No line of `lab/faults/judge`, `lab/bench/check` or the code of `lab/promises` changed.

| where | edit | verdict |
| --- | --- | --- |
| `lab/faults`, floods | A rider's read can be replaced. | As strict. The old tests send the same requests. |
| `lab/faults`, origins | The origin sends `max-age=3600`. | As strict: that was the default, and no rule changed. The new, shorter default is not tried under faults. |
| `lab/faults/thief` | It no longer copies the board's field, or withdraws others' announcements. It announces every copyset, and false ones. | Those messages are gone, and the new lie is still required to have been told. **A gap:** it forges no excerpt, no steward's merged silence, and no answer about unnamed copies. |
| `lab/sim` | The filter that hides announcements names their new kind. | It missed the new question for them. **Now it has both,** and passes. |
| `lab/scale` | A change of cores applies to queued work. Killing or starting a box twice is allowed. Two new scenarios keep publishes from voters. | As strict. The old scenarios change cores only before they are measured, and keep their publishers and limits. Roles are now judged too. |
| `lab/promises`, documents | Words for stewards and excerpts, and the new bounds on held reads. | No rule changed. In a lasting overload a box now holds 64 reads, where it held some 500. |

## This check's own edits

It turned eight expected failures into tests of [documented limits](../refuting-the-limits.md), or of a fix, and deleted two whose limits other tests assert. Nobody else has checked those.
