# Releases: two libraries and a short program

There was no version, package or image, and the Go client could not be had without the whole tree's dependencies.

| | |
| --- | --- |
| GoReleaser | Not tried. It would be one more large tool to install, the notices would still need a script, and its usual way to an image is a container engine. |
| `dpkg-deb` and a Containerfile | Not tried. They tie a release to a Debian machine with an engine. |
| **nFPM and go-containerregistry, from a Go program** | Chosen. nFPM is GoReleaser's own packager. It needs only Go, and is a module apart, so the product gains no dependency. |

With the compiler's cache warm, `go run -C deploy/release .` took 10 s on a busy machine. The package is 8.7 MB, and the
image 19 MB for both architectures. Every file takes the commit's date, and a test makes the release twice and compares.

**What has been tried.** The test installs, reinstalls and purges the package with real dpkg in a scratch root, has
`systemd-analyze` verify the unit there, and unpacks the image with skopeo and umoci. By hand, the image's files ran a
network of three boxes and a service, in a chroot as the image's user, and the arm64 binary printed its version under
QEMU. The package, installed in three scratch roots, made a network by `init`, `invite` and the unit's own command, as
its own user.

**What has not.** The package's steps for a running system (loading BBR, restarting on an upgrade) are skipped in a
scratch root. No container engine has loaded the image, and no arm64 machine has run a box.

**The image has certificate authorities** because a box fetches from origins by HTTPS. They come from a pinned Go
module, and not from the building machine, or two builds would differ.

**The client is a module inside the tree**, which the product reaches by a `replace` line. A `go.work` file would do
too, but would change what every `go` command means in a clone. The price is that `go test ./...` doesn't enter it, and
that `go install …/cmd/tidewater@version` can't work. Its tests against the real frontend moved to `lab/clients`.

**Later the `replace` line went,** because a user's first command was `go install`. The commands need the client, and a module's archive leaves out both a
nested module and symbolic links, so there were three ways:

| option | result |
| --- | --- |
| One module | An app's module graph would gain the server's requirements, and the documented `replace …/client=../tidewater/client` would fail. |
| Require a tagged client, and work in a `go.work` | `go mod tidy` ignores the workspace, and so needs the tag before the commit. Between tags, `@latest` would link an old client. |
| **A generated copy, `internal/client`,** as `net/http` has of HTTP/2 | Chosen. It costs 2,100 generated lines, and a test that they are up to date. It works at every commit. |

It was tried by `go install …/cmd/tidewater@latest` from a local git repository, with an empty module cache.

## A stranger's walk through it

An independent check followed only the README and `docs/`, at e589fdb, before reading any code. The package was unpacked
with `dpkg -x` for four boxes in three sites. Each ran the unit's command and its `/etc/default/tidewater` as an
unprivileged user, on its own loopback address. There was no systemd, and the TCP settings were not applied.

| step | what happened |
| --- | --- |
| Make the release | 14 s, with a warm cache. The sums held. |
| Form the network | It worked as written. `init`, run as root, gave its files to the directory's owner. |
| Deploy a Vite app | Chromium ran it at a client-side route, then a second release, and then a rollback. |
| A script pauses a box, chosen unseen | The screenshot named it 14 s after the fault, and it had been read by 21 s. Ten of those went on the first console tried, which was the paused box's. |
| It makes a data folder unreadable, on a box chosen unseen | At 4 s the console said that nothing was wrong. The box's log shows that it noticed just then, with no load. The next looks, `status` at 34 s and a screenshot at 40 s, named the box and the error. |
| Upgrade to a 0.1.1 | Each box was ready in 0.4 to 2.1 s. All 26 publishes meanwhile were saved, and read back at every box. |
| Upgrade from 5201550, taking one box back once | 0.3 to 1.2 s each. 60 publishes were saved and read back; one more never started, since the script was overwriting its program. A deploy was refused until the end, and then worked. |

What it found, and what was done:

- **A box that was installed by the old guide would not have been upgraded.** Its unit hides the package's and names the
  old program, so it restarts and is ready as if all were well. This was found by comparing the two units. The package
  then warned of it, until [all support for unreleased builds was removed](replaced/upgrading.md#removed).
- **For "permission denied", the advice was to free room or to replace the disk.** It now starts with what the error
  names.
- Unreadable copies are reported as corrupt, and a mended disk is called sick for ten minutes more. Both are only
  documented.
- The guide said to watch an upgrade at an upgraded box. The first is ordinary, and refuses the admin token, which it
  should never be sent.
- Smaller gaps: what a deploy needs outside `dev`, what an old box says to one, how to make the console's token, and "1
  voters".
