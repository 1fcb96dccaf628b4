package main

import (
	"bytes"
	"io/fs"
	"os"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

func (r *release) writeDeb(arch string) error {
	const (
		deploy = repository + "/deploy/"
		doc    = "/usr/share/doc/tidewater/"
	)
	file := func(kind string, mode fs.FileMode, from, to string) *files.Content {
		return &files.Content{Type: kind, Source: from, Destination: to, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: r.date}}
	}
	plain := func(from, to string) *files.Content { return file(files.TypeFile, 0o644, from, to) }
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "tidewater", Version: r.version, Arch: arch, Section: "net", MTime: r.date,
		Maintainer: "Harborline <tidewater@harborline.example>", Description: summary,
		Overridables: nfpm.Overridables{
			Depends:    []string{"systemd"},
			Recommends: []string{"ca-certificates", "kmod"},
			Scripts:    nfpm.Scripts{PostInstall: deploy + "debian/postinst", PreRemove: deploy + "debian/prerm"},
			Contents: files.Contents{
				file(files.TypeFile, 0o755, r.binary(arch), "/usr/bin/tidewater"),
				file(files.TypeConfig, 0o600, deploy+"debian/default", "/etc/default/tidewater"), // it will hold a token
				plain(deploy+"tidewater.service", "/usr/lib/systemd/system/tidewater.service"),
				plain(deploy+"90-tidewater.conf", "/usr/lib/sysctl.d/90-tidewater.conf"),
				plain(deploy+"debian/modules.conf", "/usr/lib/modules-load.d/tidewater.conf"),
				plain(deploy+"debian/sysusers.conf", "/usr/lib/sysusers.d/tidewater.conf"),
				plain(deploy+"debian/tmpfiles.conf", "/usr/lib/tmpfiles.d/tidewater.conf"),
				plain(deploy+"alerts.yml", "/usr/share/tidewater/alerts.yml"),
				plain(deploy+"prometheus.yml", "/usr/share/tidewater/prometheus.yml"),
				plain(deploy+"dashboard.json", "/usr/share/tidewater/dashboard.json"),
				plain(repository+"/CHANGELOG.md", doc+"CHANGELOG.md"),
				plain(r.path(noticesFile), doc+noticesFile),
			},
		},
	})
	var archive bytes.Buffer
	if err := deb.Default.Package(info, &archive); err != nil {
		return err
	}
	return os.WriteFile(r.path(deb.Default.ConventionalFileName(info)), archive.Bytes(), 0o644)
}
