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
