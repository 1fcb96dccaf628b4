# Changed tests: the ports, services and the mesh

An independent check of the existing tests that changed after c26a92f, by reading each change and running the unit tests. None was weakened, and none deleted.

| Test | What changed | Verdict |
|---|---|---|
| `TestAServicesLogIsShownOnlyAsFarAsTheBoxHasHeard` | It reads the log of a service that is first called after the freeze. | As strict: it still wants exactly `[]`, and then 401. |
| `TestAServiceSpeaksCGI` | The box may set several cookies, where it had to set one. None may be the service's. | As strict about the service's cookie. The count belonged to the old format. |
| `service/network_test.go`, `sandbox/program_test.go` | A method that an interface gained, and a program's owner. | No check changed. |
| `server/http2_test.go` | The helper is split up, and takes a time limit for answers. The older test has an hour. | No check changed. |
| `connlimit_test.go`, `directory_test.go`, `mesh/reach_test.go`, `mesh/world_test.go` | More cases, and a switch that is off unless a test sets it. | Only added to. |
| `mux/conn_test.go` | Each connection is given a count for its sender. | As strict: the crowd still shares one count, and has the same limits. |
| `faults/strangers_linux_test.go` | One more attack, and the report lists the machine's stalls. | As strict: 1 in 100, 2 s and 300 MB stand, and a stall excuses nothing. |
| `faults/trial_test.go` | The nap that finds stalls is a function of its own. | The same times. |
| `faults/client_test.go` | A read in a site that is cut off with a thief no longer has a second more. | Stricter. |

The check made these changes itself. `withstand` returns its two verdicts, so that the starved test can use it. The HTTP/2 helper can send a frame of over 255 bytes.
The sandbox's tests stop it at their end. The mesh's `part` panicked, once in some dozens of runs, on two boxes that by chance had never met, and now makes their link.
