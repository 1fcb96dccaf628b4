package box

import (
	"fmt"
	"os"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/transport/identity"
)

// Recover is ledger.Recover for the stopped box whose directories cfg names.
func Recover(cfg Config, epoch uint64, force bool) (ledger.Recovery, error) {
	credentials, err := identity.Load(cfg.CredentialsDir)
	if err != nil {
		return ledger.Recovery{}, err
	}
	if _, err := os.Stat(cfg.LedgerDir()); err != nil { // or an empty one would be made
		return ledger.Recovery{}, fmt.Errorf("--data has no ledger: %w", err)
	}
	unlock, err := lockDirs(cfg.CredentialsDir, cfg.DataDir)
	if err != nil {
		return ledger.Recovery{}, err
	}
	defer unlock()
	b := &box{cfg: cfg, credentials: credentials, self: credentials.Self()}
	if force {
		err = b.claimDataDir()
	} else {
		_, err = b.checkLabel()
	}
	if err != nil {
		return ledger.Recovery{}, err
	}
	c := cfg.ledgerFiles()
	c.Signer = credentials
	c.Self = b.self
	recovery, err := ledger.Recover(c, epoch, force)
	if err == nil && force {
		err = credentials.MarkRecovered(c.Progress.Boot)
	}
	return recovery, err
}
