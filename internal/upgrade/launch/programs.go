// Package launch chooses which program a box runs: the one that is installed, or a signed one that an upgrade has brought.
//
// The installed program is never replaced, and every start goes through it. It runs a new program as its child, on trial,
// and goes back to the one before unless the child says in time that it is well, and then survives its probation.
// So going back needs nothing of the new program, or of systemd.
package launch

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"aead.dev/minisign"

	"harborline.example/tidewater/internal/sys/durable"
)

const (
	stateFile       = "state.json"
	signatureSuffix = ".minisig"
)

// ErrUnsigned refuses a program that the box's key has not signed.
var ErrUnsigned = errors.New("its --upgrade-key has not signed that program")

// A state is how the installed program and the one that runs talk. They may be of different releases, so only add to it.
// A program is named by its Digest.
type state struct {
	// Installed is the one under which the rest was written. Installing another ends all that.
	Installed string `json:"installed"`
	// Current has passed its trial. With none, the installed program runs.
	Current string `json:"current,omitempty"`
	// Trial is to be tried, for the upgrade whose ID is Order. HasBegun says that it has been started.
	Trial    string `json:"trial,omitempty"`
	HasBegun bool   `json:"has_begun,omitempty"`
	Order    string `json:"order,omitempty"`
	// IsOnProbation says that Current has passed so lately that a crash or a hang still takes the box back to Former.
	IsOnProbation bool   `json:"on_probation,omitempty"`
	Former        string `json:"former,omitempty"`
	// WasOnProbation says that the Trial has broken that off. It goes on if the trial fails.
	WasOnProbation bool `json:"was_on_probation,omitempty"`
	// Failure says why that upgrade's trial failed, if it did.
	Failure string `json:"failure,omitempty"`
}

// A store is a folder of programs, and the key that must have signed them.
type store struct {
	dir string
	key minisign.PublicKey
}

// Digest names a program.
func Digest(program []byte) string {
	sum := sha256.Sum256(program)
	return hex.EncodeToString(sum[:])
}

// parseKey takes a minisign public key, or the path of a file that has one.
func parseKey(text string) (key minisign.PublicKey, err error) {
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	key, err = minisign.PublicKeyFromFile(text)
	if err != nil {
		return key, fmt.Errorf("--upgrade-key is a minisign public key, or a file with one: %w", err)
	}
	return key, nil
}

func (s store) pathOf(digest string) string { return filepath.Join(s.dir, filepath.Base(digest)) }

// load gives the zero state if there is none.
func (s store) load() (st state, err error) {
	text, err := os.ReadFile(filepath.Join(s.dir, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return st, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &st)
	}
	if err != nil {
		return state{}, fmt.Errorf("read which program to run from %s: %w", s.dir, err)
	}
	return st, nil
}

// save also deletes the programs that the state no longer names.
func (s store) save(st state) error {
	text, _ := json.Marshal(st) // strings can't fail
	if err := durable.WriteFile(filepath.Join(s.dir, stateFile), text); err != nil {
		return fmt.Errorf("record which program to run: %w", err)
	}
	files, _ := os.ReadDir(s.dir) // the next save tries again
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), signatureSuffix)
		if name != stateFile && name != st.Current && name != st.Trial && name != st.Former {
			_ = os.Remove(filepath.Join(s.dir, file.Name()))
		}
	}
	return nil
}

// add keeps a program, if the key has signed it.
func (s store) add(program, signature []byte) error {
	if !minisign.Verify(s.key, program, signature) {
		return ErrUnsigned
	}
	path := s.pathOf(Digest(program))
	err := os.MkdirAll(s.dir, 0o700)
	if err == nil {
		err = errors.Join(durable.WriteFile(path+signatureSuffix, signature), durable.WriteFile(path, program))
	}
	if err != nil {
		return fmt.Errorf("keep the new program: %w", err)
	}
	return nil
}

// runnable gives a program's path. It is verified before every start, since the file may have rotted, or the key have been changed.
func (s store) runnable(digest string) (string, error) {
	path := s.pathOf(digest)
	program, programErr := os.ReadFile(path)
	signature, signatureErr := os.ReadFile(path + signatureSuffix)
	if err := errors.Join(programErr, signatureErr); err != nil {
		return "", err
	}
	if !minisign.Verify(s.key, program, signature) {
		return "", ErrUnsigned
	}
	_ = os.Chmod(path, 0o700) // on a file system that has turned read-only it has that mode already, or else the start says so
	return path, nil
}
