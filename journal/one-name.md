# One word for one thing

**Problem.** `order` named seven types and `claim` five. *Release* was a deploy, a deletion and a program's version, and *held* described four things.

**Choice.** Identifiers were renamed by their types' information, in one commit, and comments, messages and the manual by patterns. [The glossary](../docs/GLOSSARY.md) has the result.
Commands, flags, headers, metrics, JSON, folders on disk, the clients and the names of bugs keep their words, since others depend on them. Earlier entries of this journal do too.

| before | now |
| --- | --- |
| to release a version | to erase it |
| held file; the hold after a recovery | trash; the freeze |
| keeper | trusted holder |
| tenure | history span, and its history ID |
| home | NAT relay |
| `Court`, `notary`, a signed `Claim` | `ForkDetector`, `freshnessProof`, `Statement` |

**What went wrong.** The pattern for messages also changed a string that the simulation looks for in Go's own runtime. That string's test caught it.

**Left.** *Release* is still a program's version as well as a deploy. Patterns can't tell its noun's senses apart, so some comments still have it for an erasure.
