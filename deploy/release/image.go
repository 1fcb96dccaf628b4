package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// imageUser is the number that images without a distribution commonly give to a user who isn't root.
const imageUser = 65532

// writeImage makes one OCI archive for all the architectures. It needs no container engine, and no base image.
func (r *release) writeImage() error {
	index := mutate.IndexMediaType(empty.Index, types.OCIImageIndex)
	for _, arch := range architectures() {
		image, err := r.image(arch)
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: arch}}})
	}
	dir, err := os.MkdirTemp("", "tidewater-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folder, err := layout.Write(dir, empty.Index)
	if err != nil {
		return err
	}
	name := map[string]string{"org.opencontainers.image.ref.name": "tidewater:" + r.version}
	if err := folder.AppendIndex(index, layout.WithAnnotations(name)); err != nil {
		return err
	}
	var entries []entry
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			entries = append(entries, entry{name: name, mode: 0o644, from: dir + "/" + name})
		}
		return err
	})
	if err != nil {
		return err
	}
	archive, err := r.tar(entries)
	if err != nil {
		return err
	}
	return os.WriteFile(r.path("tidewater_"+r.version+"_oci.tar"), archive, 0o644)
}

func (r *release) image(arch string) (v1.Image, error) {
	var entries []entry
	for name := range strings.FieldsSeq("etc/ etc/ssl/ etc/ssl/certs/ usr/ usr/bin/ var/ var/lib/") {
		entries = append(entries, entry{name: name, mode: 0o755})
	}
	content, err := r.tar(append(entries,
		entry{name: "usr/bin/tidewater", mode: 0o755, from: r.binary(arch)},
		entry{name: noticesFile, mode: 0o644, from: r.path(noticesFile)},
		entry{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, content: authorities()},
		entry{name: "etc/tidewater/", mode: 0o700, owner: imageUser},
		entry{name: "var/lib/tidewater/", mode: 0o700, owner: imageUser},
		entry{name: "tmp/", mode: 0o1777},
	))
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
		tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: r.date.UTC()}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint:   []string{"/usr/bin/tidewater"},
			Cmd:          []string{"serve", "--credentials", "/etc/tidewater", "--data", "/var/lib/tidewater"},
			User:         strconv.Itoa(imageUser) + ":" + strconv.Itoa(imageUser),
			Env:          []string{"PATH=/usr/bin"},
			Volumes:      map[string]struct{}{"/etc/tidewater": {}, "/var/lib/tidewater": {}},
			ExposedPorts: map[string]struct{}{"7400/tcp": {}, "8080/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.description": summary,
				"org.opencontainers.image.version":     r.version,
				"org.opencontainers.image.revision":    r.commit,
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

// authorities are those that a box trusts for a bucket's origin. A PEM file can't express a constraint, so any with one is left out.
func authorities() (file []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return file
}

// An entry is a folder, if its name ends in a slash, or else a file, which has content or is read from a path.
type entry struct {
	name, from string
	content    []byte
	mode       int64
	owner      int
}

func (r *release) tar(entries []entry) (_ []byte, err error) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, e := range entries {
		if e.from != "" {
			e.content, err = os.ReadFile(e.from)
			if err != nil {
				return nil, err
			}
		}
		headerErr := w.WriteHeader(&tar.Header{Name: e.name, Mode: e.mode, Uid: e.owner, Gid: e.owner, Size: int64(len(e.content)), ModTime: r.date})
		if _, err := w.Write(e.content); err != nil || headerErr != nil {
			return nil, errors.Join(headerErr, err)
		}
	}
	err = w.Close()
	return archive.Bytes(), err
}
