package world

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/enrol"
	"harborline.example/tidewater/internal/transport/identity"
)

const (
	// writesAtOnce is how many of the first records and members are on their way into the ledger.
	writesAtOnce = 256
	// resultsLife is how long the ledger remembers what became of a write. Each box would forget a whole catalogue's separately.
	resultsLife = 70 * time.Second
	// fastCores makes the founding quick, since nothing is measured then.
	fastCores  = 100
	mostVoters = 5
)

// found makes a network that has been running for a while and is now switched off. The trusted boxes really
// run a ledger and fill it. Every other box is then given a copy of the catalogue, and its floor copies.
func (w *world) found() error {
	w.giveSeeds()
	for i, b := range w.trusted {
		b.machine.SetCores(fastCores)
		leave := b.machine.Enter()
		r := w.newRun(b)
		w.must(w.wireNetwork(b, r, i == 0))
		w.launch(b, r)
		leave()
	}
	founder := w.trusted[0].run.Load()
	seated := w.await(time.Minute, func() bool { return len(founder.ledger.Status().Voters) == min(len(w.trusted), mostVoters) })
	if !seated {
		return fmt.Errorf("after a minute the only voters are %v", founder.ledger.Status().Voters)
	}
	err := w.fillLedger(founder)
	if err != nil {
		return fmt.Errorf("fill the ledger: %w", err)
	}
	time.Sleep(resultsLife)
	w.kill(w.trusted)
	return w.shareCatalogue()
}

func (w *world) giveSeeds() {
	var members []roster.Member
	for _, b := range w.boxes {
		members = append(members, b.Member)
	}
	all := roster.New(members)
	for _, b := range w.boxes {
		b.seeds = enrol.Seeds(b.Member, all)
	}
	for _, b := range w.trusted[1:] {
		b.seeds = slices.Insert(b.seeds, 0, w.trusted[0].Member)
	}
}

func (w *world) issueCredentials() error {
	first := w.trusted[0]
	for _, b := range w.boxes {
		b.dir = filepath.Join(w.dir, string(b.Box))
	}
	authority, err := identity.Init(first.dir, first.Box, first.Site, first.Addr)
	if err != nil {
		return err
	}
	first.credentials = authority
	first.Key = authority.Self().Key
	var issuing errgroup.Group
	issuing.SetLimit(16)
	for _, b := range w.boxes {
		if b != first {
			issuing.Go(func() error { return b.takeCredentials(authority) })
		}
	}
	return issuing.Wait()
}

func (b *box) takeCredentials(authority *identity.Credentials) error {
	key, err := identity.BoxKey(b.dir)
	if err != nil {
		return err
	}
	grant, err := authority.Grant(b.Member, key.Public().(ed25519.PublicKey), time.Now())
	if err != nil {
		return err
	}
	b.credentials, err = identity.Accept(b.dir, grant, identity.Notes{})
	if err != nil {
		return err
	}
	b.Key = b.credentials.Self().Key
	return nil
}

func (w *world) fillLedger(founder *run) error {
	ctx := context.Background()
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	byName := map[roster.Box]*box{}
	for _, b := range w.boxes {
		byName[b.Box] = b
		writes.Go(func() error { return founder.ledger.Enrol(ctx, b.Member) })
	}
	err := errors.Join(writes.Wait(), allowUnkept(founder))
	if err != nil {
		return err
	}
	copysets := custody.NewFamily(founder.ledger.Roster()).Copysets()
	random := w.random(2)
	records := make([]object.Record, len(w.objects))
	for i, o := range w.objects {
		copyset := copysets[random.IntN(len(copysets))]
		content := w.pool.draw(random)
		writes.Go(func() (err error) {
			draft := draftOf(o.name, content, w.pool, copyset[:])
			records[i], err = founder.ledger.Commit(ctx, draft, object.Condition{}, founder.ledger.Ticket(30*time.Second))
			return err
		})
	}
	err = writes.Wait()
	if err != nil {
		return err
	}
	for i, rec := range records {
		for _, holder := range rec.Holders {
			byName[holder].disk.preload(floorFolder+store.Label{Upload: rec.Upload, Version: rec.Version}.String(), w.pool.of(rec))
		}
		w.promises.acknowledged(w.objects[i], rec)
	}
	return nil
}

func draftOf(name object.Name, content content, pool pool, holders []roster.Member) object.Record {
	draft := object.Record{Name: name, Size: content.size, ContentType: content.label(), Holders: custody.Boxes(holders)}
	unique := object.Sum(binary.AppendVarint([]byte(name), content.offset))
	copy(draft.Upload[:], unique[:])
	var hashes object.ChunkHashes
	for i := range draft.Chunks() {
		span := draft.ChunkSpan(i)
		hashes = hashes.Add(pool.of(draft)[span.Offset:span.End()])
	}
	draft.Root = hashes.Root()
	return draft
}

// shareCatalogue gives every box the founder's catalogue. Its root is never modified, so it is linked and not copied.
func (w *world) shareCatalogue() error {
	founder := w.trusted[0]
	r, err := replica.Open(founder.ledgerDir(), replica.Progress{}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	err = errors.Join(r.Catalog.Flush(), r.Close())
	for _, b := range w.boxes {
		b.machine.SetCores(boxCores)
		if err == nil && b != founder {
			err = linkCatalogue(filepath.Join(founder.ledgerDir(), replica.CatalogFile), filepath.Join(b.ledgerDir(), replica.CatalogFile))
		}
	}
	return err
}

func linkCatalogue(from, to string) error {
	_ = tables.Remove(to) // only a trusted box has one
	return errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), os.Link(from, to))
}
