package main

import (
	"debug/buildinfo"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// shell runs a script that must succeed. If it lacks a program the test is skipped, except in CI.
func shell(t *testing.T, needs, script string, env ...string) string {
	t.Helper()
	for program := range strings.FieldsSeq(needs) {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
			t.Skip(err)
		}
	}
	out, err := run(env, "sh", "-euxc", script)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func TestARelease(t *testing.T) {
	r, err := newRelease(t.TempDir())
	if err == nil {
		err = r.make()
	}
	if err != nil {
		t.Fatal(err)
	}
	env := func(t *testing.T) []string {
		return []string{"dist=" + r.out, "scratch=" + t.TempDir(), "version=" + r.version, "arch=" + runtime.GOARCH, "PATH=" + os.Getenv("PATH") + ":/usr/sbin:/sbin"}
	}
	says := func(t *testing.T, out string) {
		if want := "tidewater " + r.version + "+" + r.commit + " "; !strings.Contains(out, want) {
			t.Errorf("%q is not in:\n%s", want, out)
		}
	}

	t.Run("has static binaries, and the terms of all that is in them", func(t *testing.T) {
		notices, _ := os.ReadFile(r.path(noticesFile))
		for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
			file, err := elf.Open(r.binary(arch))
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			if file.Machine != machine || slices.ContainsFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
				t.Errorf("the binary for %s is for %v, or needs a loader", arch, file.Machine)
			}
			info, _ := buildinfo.ReadFile(r.binary(arch))
			for _, module := range info.Deps {
				if module.Replace == nil && !strings.Contains(string(notices), module.Path+" "+module.Version) {
					t.Errorf("the notices leave out %s", module.Path)
				}
			}
		}
	})

	t.Run("has a checksum for each file, and is the same when made again", func(t *testing.T) {
		again, _ := newRelease(t.TempDir())
		if err := again.make(); err != nil {
			t.Fatal(err)
		}
		made, _ := filepath.Glob(again.out + "/*")
		if out := shell(t, "sha256sum", `cd "$again"; sha256sum --check "$dist/SHA256SUMS"`, append(env(t), "again="+again.out)...); strings.Count(out, ": OK") != len(made)-1 {
			t.Errorf("of %d files:\n%s", len(made), out)
		}
	})

	t.Run("installs, upgrades and purges with dpkg, and keeps the box's settings and data", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("only root can give files to the package's user")
		}
		says(t, shell(t, "dpkg systemd-sysusers systemd-analyze", `
			mkdir -p "$scratch/var/lib/dpkg" "$scratch/etc"; cd "$scratch"
			there() { dpkg --root="$scratch" --log=/dev/null --force-script-chrootless --ignore-depends=systemd "$@"; }
			there --install "$dist/tidewater_${version}_$arch.deb"
			[ -z "$(there --verify tidewater)" ]
			[ "$(stat -c %u:%a etc/tidewater var/lib/tidewater | uniq)" = "$(awk -F: '$1 == "tidewater" { print $3 }' etc/passwd):700" ]
			[ "$(stat -c %a etc/default/tidewater)" = 600 ]
			grep -q bbr usr/lib/sysctl.d/90-tidewater.conf
			systemd-analyze verify --root="$scratch" --recursive-errors=no tidewater.service
			usr/bin/tidewater version

			echo TIDEWATER_FLAGS=--disk-mb=5 >etc/default/tidewater; touch var/lib/tidewater/copy etc/tidewater/key
			there --install "$dist/tidewater_${version}_$arch.deb"
			grep -q disk-mb=5 etc/default/tidewater
			there --purge tidewater
			[ ! -e usr/bin/tidewater ]; [ -e var/lib/tidewater/copy ]; [ -e etc/tidewater/key ]`, env(t)...))
	})

	t.Run("has an image that other tools can unpack", func(t *testing.T) {
		if runtime.GOOS != "linux" {
			t.Skip("the image is for Linux")
		}
		says(t, shell(t, "skopeo umoci", `
			cd "$scratch"
			for a in amd64 arm64; do
				skopeo --insecure-policy --override-arch $a copy "oci-archive:$dist/tidewater_${version}_oci.tar" oci:image:$a
				umoci unpack --rootless --image image:$a $a
				cmp $a/rootfs/usr/bin/tidewater "$dist/tidewater_${version}_linux_$a"
			done
			grep -q CERTIFICATE $arch/rootfs/etc/ssl/certs/ca-certificates.crt
			$arch/rootfs/usr/bin/tidewater version`, env(t)...))
	})
}
