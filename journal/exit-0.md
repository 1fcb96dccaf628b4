# What exit 0 means

## The problem

Independent checks found nine commands that said "done" when it was not so. Most had one cause: a lease, which allows a box to be some seconds behind, was taken for proof that it was current.
True barriers were called by hand, in the handlers that had been caught out before.

## The options

| option | why not, or what it costs |
| --- | --- |
| Each command reads its goal back. | Most orders are entries, and the leader's answer is that already. A read from a box that is behind proves nothing. |
| The client sends the leader's position at its start. | It would have to ask for that, at a box that may be behind. Scripts that use HTTP would gain nothing. |
| **The box catches up, at the three places that every order, question and listing pass.** | Built. A round trip to the leader, which all who wait share. |

Only where the answer can be hollow is the goal read back too: `rm --prefix` lists again, and `upgrade finish` reads the format.

An order catches up without the test for a fork's alarm, or none could end one. `status`, and each file of a backup, have no barrier: the first must answer in a cut, and the second would pay for every file.
A question that can't be confirmed still exits 0 with a warning, as 0.4.0's documents say. Only `ls` fails, since an empty list is easily taken for an answer.

`exit_test.go` in `cmd/tidewater` walks the commands, and fails for a new one until it is said what its exit 0 means.
