package identity

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// InitSuccessor is Init for a network that exists, and whose boxes may all be gone. It makes another trusted box's credentials
// from a kept copy of one's. That box founds no ledger: it is there to be restored onto.
func (c *Credentials) InitSuccessor(dir string, box roster.Box, site roster.Site, notes Notes) (*Credentials, error) {
	if _, err := os.Stat(filepath.Join(dir, certificateFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a box's credentials; use an empty directory", dir)
	}
	key, err := BoxKey(dir)
	if err != nil {
		return nil, err
	}
	grant, err := c.Grant(roster.Member{Box: box, Site: site, Trusted: true}, key.Public().(ed25519.PublicKey), time.Now())
	if err != nil {
		return nil, err
	}
	return Accept(dir, grant, notes)
}
