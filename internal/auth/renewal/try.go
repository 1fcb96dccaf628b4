package renewal

import (
	"context"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// pollEvery is how soon a box finds that a try is due.
	pollEvery = time.Second
	// standBack lets another box have the turn after a failure, since this one may be unable to reach the authority.
	standBack = 3 * time.Second
	// aliveEvery leaves a try's box time to wait out an election before it lapses.
	aliveEvery = lapseAfter / 4
	// orderTime allows for a slow authority, and recordTime for a ledger that has no leader for a while.
	orderTime  = 10 * time.Minute
	recordTime = 10 * time.Minute
	// spreadTime is how soon every box has an entry, or knows that it may be behind and so answers for no challenge.
	spreadTime = 10 * time.Second
	// maxFaultBytes bounds what every box keeps of an authority's words.
	maxFaultBytes = 600
)

var errOvertaken = errors.New("another box has taken over, or the order has changed")

// Run takes this box's turns, if it is trusted, until ctx ends.
func (r *Renewer) Run(ctx context.Context) error {
	for len(r.cfg.Secret) > 0 && sleep.Tick(ctx, pollEvery) {
		at, err := r.read()
		if err != nil || !r.isDue(&at) || !r.cfg.Ledger.Fresh(ctx) {
			continue
		}
		t := &turn{Renewer: r, id: rand.Uint64()}
		if t.claim(ctx) == nil {
			t.run(ctx)
		}
	}
	return nil
}

func (r *Renewer) isDue(at *reading) bool {
	next := at.nextTry(at.current)
	if at.Effort.LastBox == r.cfg.Self {
		next += standBack.Milliseconds()
	}
	return at.Serial != 0 && at.now >= next
}

// A turn is a try, as its own box sees it.
type turn struct {
	*Renewer
	id uint64
	// began is the state as it was claimed.
	began state
}

func (t *turn) claim(ctx context.Context) error {
	return t.persist(ctx, editing(func(at *reading) error {
		if at.Effort.Try != nil && at.Effort.Try.ID == t.id { // by a proposal whose answer was lost
			return nil
		}
		if !t.isDue(at) {
			return errOvertaken
		}
		at.begin(t.id, t.cfg.Self, at.now)
		t.began = at.state
		return nil
	}))
}

func (t *turn) run(ctx context.Context) {
	t.cfg.Log.Info("ordering the riders' certificate", "names", t.began.Order.Names, "from", t.began.Order.Directory)
	trying, stop := context.WithCancel(ctx)
	var alive sync.WaitGroup
	alive.Go(func() {
		for sleep.For(trying, aliveEvery) {
			if errors.Is(t.record(trying, func(*reading) {}), errOvertaken) {
				stop()
			}
		}
	})
	sealed, err := t.obtain(trying)
	stop()
	alive.Wait()
	if err == nil {
		err = t.install(ctx, sealed)
	}
	if err == nil || ctx.Err() != nil {
		return
	}
	t.cfg.Log.Warn("can't get the riders' certificate", "err", err)
	f := failure{reason: strings.ToValidUTF8(fmt.Sprintf("%.*s", maxFaultBytes, err), "?")}
	if e, ok := errors.AsType[*Error](err); ok {
		f.isMiss = e.IsMiss
		f.isRefusal = e.IsRefusal
		if e.RetryAfter > 0 {
			f.retryAfter = t.cfg.Ledger.Now().Add(e.RetryAfter).UnixMilli()
		}
	}
	_ = t.record(ctx, func(at *reading) { at.fail(f, at.now) }) // otherwise the try lapses
}

func (t *turn) obtain(ctx context.Context) (none certificate.Sealed, _ error) {
	ctx, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	if err := t.cfg.Certificates.CheckNames(t.began.Order.Names); err != nil { // as Seal would, but before the authority counts a try
		return none, &Error{Err: err, IsMiss: true}
	}
	accountKey, err := t.accountKey()
	if err != nil {
		return none, fmt.Errorf("open the account's key: %w", err)
	}
	key, encodedKey, err := newKey()
	if err != nil {
		return none, err
	}
	chainPEM, err := t.cfg.Obtain(ctx, Request{
		Order:      t.began.Order,
		AccountKey: accountKey,
		Key:        key,
		Publish:    t.publish,
		Now:        t.cfg.Ledger.Now,
		Spend:      func(ctx context.Context) error { return t.record(ctx, func(at *reading) { at.spend(at.now) }) },
	})
	if err != nil {
		return none, err
	}
	if err := t.awaitValid(ctx, chainPEM); err != nil {
		return none, err
	}
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	return t.cfg.Certificates.Seal(chainPEM, keyPEM, certificate.Source{Serial: t.began.Serial, ObtainedMs: t.cfg.Ledger.Now().UnixMilli()})
}

func (t *turn) accountKey() (crypto.Signer, error) {
	encoded, err := t.cfg.Secret.Open(settingKey, t.began.SealedAccountKey)
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(encoded)
	signer, _ := key.(crypto.Signer)
	return signer, err
}

func (t *turn) publish(ctx context.Context, challenges []Challenge) error {
	err := t.record(ctx, func(at *reading) { at.Effort.Try.Challenges = challenges })
	if err == nil && !sleep.For(ctx, spreadTime) {
		return ctx.Err()
	}
	return err
}

// awaitValid refuses a certificate that lacks a name. It waits for one whose authority's clock is a little ahead.
func (t *turn) awaitValid(ctx context.Context, chainPEM []byte) error {
	block, _ := pem.Decode(chainPEM)
	if block == nil {
		return errors.New("the authority's certificate is not in PEM")
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return fmt.Errorf("read the authority's certificate: %w", err)
	}
	for _, name := range t.began.Order.Names {
		if !slices.ContainsFunc(leaf.DNSNames, func(has string) bool { return strings.EqualFold(has, name) }) {
			return fmt.Errorf("the authority's certificate lacks %s", name)
		}
	}
	sleep.For(ctx, leaf.NotBefore.Sub(t.cfg.Ledger.Now())) // Seal refuses it if that was not enough
	return nil
}

// install goes ahead even if the try has lapsed, so long as the order stands and still wants a certificate: each one counts.
func (t *turn) install(ctx context.Context, sealed certificate.Sealed) error {
	return t.persist(ctx, func(at *reading) (string, []byte, error) {
		if at.current.Fingerprint == sealed.Fingerprint { // by a proposal whose answer was lost
			return "", nil, nil
		}
		if at.Serial != t.began.Serial || at.Against != t.began.Against {
			return "", nil, errOvertaken
		}
		return sealed.Key, sealed.Value, nil
	})
}

// record edits the state while the try is still this one, and shows that it is alive.
func (t *turn) record(ctx context.Context, edit func(*reading)) error {
	return t.persist(ctx, editing(func(at *reading) error {
		if at.Effort.Try == nil || at.Effort.Try.ID != t.id {
			return errOvertaken
		}
		at.Effort.Try.Alive = at.now
		edit(at)
		return nil
	}))
}

// persist is commit, through any election.
func (t *turn) persist(ctx context.Context, decide decision) error {
	ctx, cancel := context.WithTimeout(ctx, recordTime)
	defer cancel()
	for {
		err := t.commit(ctx, decide)
		if err == nil || errors.Is(err, errOvertaken) || !sleep.For(ctx, pollEvery) {
			return err
		}
	}
}
