package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/durable"
)

// The files of a credentials directory. Keys and certificates are in the usual PEM, for openssl.
const (
	authorityFile    = "authority.crt"
	certificateFile  = "box.crt"
	keyFile          = "box.key"
	notesFile        = "notes.json"
	spareNotesFile   = "notes.spare.json"
	authorityKeyFile = "authority.key" // trusted boxes only
	secretFile       = "secret.pem"    // trusted boxes only

	pemCertificate = "CERTIFICATE"
	pemKey         = "PRIVATE KEY"
	pemSecret      = "TIDEWATER SECRET"
)

// Notes are what a box must remember to find its network again after losing its data.
type Notes struct {
	// MustFound is set from Init until the ledger has been started. It is what keeps
	// the first box from founding a second ledger when it comes back with an empty disk.
	MustFound bool `json:"must_found,omitempty"`
	// Copied says that the box founded its ledger with a copy of what Init wrote, so the network may exist already.
	Copied bool `json:"copied,omitempty"`
	// Advertise is the address that was given to Init, if one was.
	Advertise string `json:"advertise,omitempty"`
	// Seeds are some boxes that were members lately.
	Seeds []roster.Member `json:"seeds,omitempty"`
}

// summedNotes are Notes as they are kept. Unlike a key, they can rot and still make sense.
type summedNotes struct {
	Notes
	Sum uint32 `json:"sum,omitempty"`
}

func (n Notes) summed() summedNotes {
	data, _ := json.Marshal(n) // can't fail
	return summedNotes{n, crc32.ChecksumIEEE(data)}
}

// Notes reads the box's notes, or their spare copy if they are damaged.
func (c *Credentials) Notes() (Notes, error) {
	notes, err := readNotes(filepath.Join(c.dir, notesFile))
	if err == nil {
		return notes, nil
	}
	if notes, spareErr := readNotes(filepath.Join(c.dir, spareNotesFile)); spareErr == nil {
		return notes, nil
	}
	return Notes{}, fmt.Errorf("reading %s: %w", filepath.Join(c.dir, notesFile), err)
}

func readNotes(path string) (Notes, error) {
	var found summedNotes
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &found)
	}
	if err == nil && found.Sum != 0 && found.Sum != found.summed().Sum { // earlier releases wrote none
		err = errors.New("the file is damaged")
	}
	return found.Notes, err
}

// SaveNotes durably replaces the box's notes.
func (c *Credentials) SaveNotes(notes Notes) error { return writeNotes(c.dir, notes) }

// writeNotes writes the spare first, so that it is never the older of the two.
func writeNotes(dir string, notes Notes) error {
	data, err := json.Marshal(notes.summed())
	for _, name := range []string{spareNotesFile, notesFile} {
		if err == nil {
			err = writeFile(dir, name, append(data, '\n'))
		}
	}
	return err
}

// BoxKey returns the key in dir, first making the directory and the key if need be.
// The key is saved before a box asks to join, so that it can ask again if the answer is lost.
func BoxKey(dir string) (ed25519.PrivateKey, error) {
	key, err := readKey(dir, keyFile)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	_, key, err = ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return key, errors.Join(writeKey(dir, keyFile, key), durable.SyncDir(filepath.Dir(filepath.Clean(dir))))
}

func readKey(dir, name string) (ed25519.PrivateKey, error) {
	der, err := readPEM(dir, name)
	if err != nil {
		return nil, err
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s is not an Ed25519 key", name)
	}
	return key, nil
}

func writeKey(dir, name string, key ed25519.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(dir, name, pemKey, der)
}

func readCertificate(dir, name string) (*x509.Certificate, error) {
	der, err := readPEM(dir, name)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

func readPEM(dir, name string) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s is not PEM", name)
	}
	return block.Bytes, nil
}

func writePEM(dir, name, kind string, der []byte) error {
	return writeFile(dir, name, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func writeFile(dir, name string, data []byte) error {
	return durable.WriteFile(filepath.Join(dir, name), data)
}
