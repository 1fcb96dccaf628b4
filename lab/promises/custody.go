//go:build linux

package main

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

const foundBucket = "lost+found/"

// lostAndFound reads all that the bucket has, but for compressed variants. Each op has the name that its upload was meant for.
func (t *trial) lostAndFound() (found []*Op) {
	b := t.trustedBoxes[0]
	for after := ""; ; {
		var page struct {
			Next    string
			Objects []struct{ Name string }
		}
		t.net.ask(b, "GET", "/-/list/"+foundBucket+"?after="+url.QueryEscape(after), nil, &page)
		for _, o := range page.Objects {
			if !strings.HasSuffix(o.Name, ".compressed") {
				found = append(found, t.readAdopted(o.Name, b))
			}
		}
		after = page.Next
		if after == "" {
			return found
		}
	}
}

// readAdopted takes a name of the form lost+found/BUCKET/KEY@POSITION-ID.
func (t *trial) readAdopted(name string, b *box) *Op {
	meant, _, _ := strings.Cut(strings.TrimPrefix(name, foundBucket), "@")
	meant, _, _ = strings.Cut(meant, ".part-")
	op := &Op{Kind: "adopted", Name: meant, Upload: name[strings.LastIndexByte(name, '-')+1:]}
	t.begin(op, b)
	defer func() { op.T1 = t.rec.now() }()
	request, _ := http.NewRequest("GET", b.URL+(&url.URL{Path: "/" + name}).EscapedPath(), nil)
	if response, err := adminClient.Do(request); err == nil {
		op.Shared = response.StatusCode != http.StatusUnauthorized && response.StatusCode != http.StatusForbidden
		response.Body.Close()
	}
	request.Header.Set("Authorization", "Bearer "+t.net.Token)
	response, err := adminClient.Do(request)
	if err != nil {
		op.Err = err.Error()
		return op
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	op.Status = response.StatusCode
	op.Got = t.library.ofDigest(sha256.Sum256(body))
	if op.Got > 0 && hasJudgedFloor(meant) && t.library.get(op.Got).name != meant {
		op.Flaw = "these bytes were meant for " + t.library.get(op.Got).name
	}
	return op
}

// keptCopies gives the trusted boxes that have each content intact under kept/.
func (t *trial) keptCopies() map[int][]*box {
	trustedHolders := map[int][]*box{}
	for _, b := range t.trustedBoxes {
		paths, _ := filepath.Glob(filepath.Join(b.DataDir, "kept", "*"))
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			if id := t.library.ofDigest(sha256.Sum256(data)); id > 0 {
				trustedHolders[id] = append(trustedHolders[id], b)
			}
		}
	}
	return trustedHolders
}

func (t *trial) isUnkept(id int) bool { return !t.isOnTrustedBox(id) }

// isOnTrustedBox looks for a content in floor/, in kept/, and in floor/ again, since a file may be renamed between them.
func (t *trial) isOnTrustedBox(id int) bool {
	inFloor, uploads := t.disks.isInTrustedFloor(id)
	if inFloor {
		return true
	}
	for _, b := range t.trustedBoxes {
		for upload := range uploads {
			paths, _ := filepath.Glob(filepath.Join(b.DataDir, "kept", upload+"*"))
			for _, path := range paths {
				if data, _ := os.ReadFile(path); t.library.ofDigest(sha256.Sum256(data)) == id {
					return true
				}
			}
		}
	}
	inFloor, _ = t.disks.isInTrustedFloor(id)
	return inFloor
}

// isInTrustedFloor also gives the ids of the content's uploads, on any box.
func (d *disks) isInTrustedFloor(id int) (found bool, uploads map[string]bool) {
	d.mark(0)
	d.mu.Lock()
	defer d.mu.Unlock()
	uploads = map[string]bool{}
	for at := range d.places[id] {
		upload, _, _ := strings.Cut(filepath.Base(at.path), ".")
		uploads[upload] = true
		found = found || !at.box.Ordinary
	}
	return found, uploads
}

func (t *trial) recordKeptCopies() {
	for id, trustedHolders := range t.keptCopies() {
		for _, b := range trustedHolders {
			t.rec.write(line{Kept: &Copy{What: "kept", T: t.rec.now(), Box: b.Name, Content: id}})
		}
	}
}

// isKeptTwice is whether these include trusted boxes in two sites.
func isKeptTwice(boxes []*box) bool {
	sites := map[string]bool{}
	for _, b := range boxes {
		if !b.Ordinary {
			sites[b.Site] = true
		}
	}
	return len(sites) >= 2
}

// recordVoters asks a box that has just taken a publish, and so is not behind.
func (t *trial) recordVoters(b *box) {
	var status struct{ Voters []string }
	op := &Op{Kind: "voters"}
	t.begin(op, b)
	op.Status = t.net.ask(b, "GET", "/v1/status?site="+b.Site, nil, &status)
	op.T1 = t.rec.now()
	op.Boxes = status.Voters
	t.rec.write(line{Op: op})
}
