# The cases of earlier builds, on format 6

An independent check keeps a script for each bug that it has shown on real boxes. All ran once on `3612f1d6`, on crowded cores.

| cases | passed | the others |
| --- | --- | --- |
| losses, leaks and wrong answers shown at `3984dbec` | 19 of 19 | |
| shown at `d7303520` | 139 of 146 | As at `3984dbec`: six need a retired build beside this one, and `k06` is a stated limit. |
| shown at `1134512f` | 32 of 33 | `warm-is-evicted` needs a feature that is not built. |
| shown at `903b918` | 84 of 91 | Six speak the boxes' protocol, or patch their source, and no longer fit. Copies with the new protocol's name, and without the removed board, pass. The seventh is below. |

Two refusals showed, and `3984dbec` has both.

- **`restored-voters-fork` stops in its set-up,** in which ten deploys of one bucket race: one gets 503, "another change came first". That was in four runs of four, and in two of three with `3984dbec`.
  A copy that sends such a deploy again passes. The cause was found later: a busy ledger looked like an outage every 3.5 s, since a box asked for the leader's answer only when no news came.
  With that mended, none of 2,200 such deploys was refused, in six runs. With the mend taken out again, 29 were, in three runs of six. Its test is `TestABoxThatProposesToABusyLedgerFindsNoOutageUnlessItsQuestionsGoUnanswered`.
- **`thief-fills-every-floor` passes as it is, but its thief no longer gets through a handshake.** With one that does, a publish got 503, "recorded, but no trusted box could get a copy", in seven runs of nine,
  and in eight of eight with `3984dbec`. The thief took no room, and repair ended. By the sizes, the trusted boxes' 4 MB are all but full. That cause was not confirmed.
  A test of custody later showed one such: rivals counted on the same room at another trusted box. A publisher now has that room set aside before its commit, for one more round trip when its own disk is full.

## On `c0e78658`

Each set ran once, on six to ten cores that other tests shared.

| set | passed | the rest |
| --- | --: | --- |
| the wrong answers, the fleet and lateness, from 0.3.0 | 26 of 27 | A stalled stadium was still late 30 s afterwards. It needs five cores of its own, and passed one later run that nearly had them. |
| from 0.2.0 | 136 of 146 | Six need 0.1.0 beside this build, and one is a stated limit. Three could not run, and passed when they were run again on quieter cores. |
| from 0.1.0 | 32 of 33 | One needs a command that was never built. |
| from format 2 | 85 of 91 | Six no longer fit the protocol, and were not adapted again. `thief-fills-every-floor` passes without reaching its fault, as above. |
