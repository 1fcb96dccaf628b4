# The unit, under systemd

[The unit](../deploy/tidewater.service) had passed `systemd-analyze verify`, and had never been run. We ran it on a
Debian 12 virtual machine (systemd 252) in QEMU, with the commands of
[the guide](../docs/guides/operations.md#5-keep-it-running). One trusted box of three ran under the unit, and the other
two by hand on other loopback addresses. There was no load. It was done by hand, and no test repeats it.

| tried | seen |
| --- | --- |
| Hand over a box that had joined as root | It was ready, and voted. It served on port 80, with that one capability and 20,000 files. `/etc` and `/usr` were read-only to it. |
| Publish and read 6 B and 20 MB, and call a service | The right bytes. The worker ran inside the unit's cgroup. |
| `kill -9` the box | Its worker went with it. systemd started it again 2 s later, and it served the object and the service. |
| `systemctl stop` | 0.17 s, exit status 0, and no process left. |
| Delete `/var/lib/tidewater`, and start it | It caught up, served the 20 MB and took a publish. |
| Join as a new box, with neither directory there | systemd made both, and the box joined and served. |
| Have the kernel kill a worker for memory | **systemd stopped the whole box**, and started it again. |
| `tidewater recover --force`, as [the guide to it](../docs/guides/recovery.md) then said | **The box never started again**: `ledger/seat: permission denied`, every 2 s. |

## The two failures

**One worker took the box with it.** Workers are processes so that a greedy service costs only its own call, but
systemd's default is to stop a unit when the kernel kills any process in it. With `OOMPolicy=continue` the box kept its
process. To repeat this, write 1000 to the worker's `/proc/PID/oom_score_adj` and `f` to `/proc/sysrq-trigger`, on a
machine that you can spare.

The worker was idle when it died, and the next call, 6 s later, got 502 although it never ran: the box doesn't watch a
worker between calls. A call whose order can't be written now goes to another worker (0b6eb5a).

**Recovery as root left a file that the box couldn't open.** systemd mends the ownership of a state directory only when
the directory itself has the wrong owner. The test of recovery runs everything as one user, so it could not see this.
Run as the box's user, recovery worked, and the guide now says to do so.
