package ledger

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A holder shows the leader its Orphaned files, and the leader makes each a version in object.LostFound.

const (
	// MaxOrphans may be shown at once, with MaxOrphanBytes of intents. Each request has the leader read through its catalogue.
	MaxOrphans     = 1024
	MaxOrphanBytes = peer.MaxBodyBytes / 2
	// An ordinary box's own word is taken for a quarter of its disk at a time, and for so many files in all.
	unsignedDiskDivisor = 4
	maxUnsignedFiles    = 1 << 14
	// adoptedAtOnce is how many adoptions share a round of the voters.
	adoptedAtOnce = 128
)

// An Orphan is a file that its holder offers for adoption.
type Orphan struct {
	// Intent is as SignIntent gave it.
	Intent []byte `cbor:"1,keyasint,omitempty"`
	// Unsigned is the holder's own description of a file that has none.
	Unsigned *Unsigned `cbor:"2,keyasint,omitempty"`
	// Disputed says that it was a version in the holder's catalogue, until that gave way to the attested one. Adopt sets it.
	Disputed bool `cbor:"3,keyasint,omitempty"`
}

// An Unsigned is what a holder says of a file with no intent, such as one from before data format 4.
type Unsigned struct {
	_      struct{} `cbor:",toarray"`
	Upload object.UploadID
	// Name is empty if it is not known. Position is where the file's label puts it.
	Name     object.Name
	Position object.Version
	Size     int64
	Root     object.Hash
	MD5      [16]byte
}

// AdoptedAs is the id under which the file is adopted.
func (u Unsigned) AdoptedAs() object.UploadID { return catalog.UnsignedID(u.Upload, u.Root, u.Size) }

// Adopt offers files to the leader, and returns once this box has those adoptions that were made. Outcomes says which.
func (w *Writer) Adopt(ctx context.Context, orphans []Orphan) error {
	if w.view.Format() < catalog.Format5 || !w.freshness.HasLeader() {
		return object.Refuse(object.NotNow, "nothing is adopted without a leader, or before an upgrade has finished")
	}
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	for i, o := range orphans {
		intent, isSigned := w.evidence.ReadIntent(o.Intent)
		orphans[i].Disputed = isSigned && w.replica.IsDisputed(intent.Record.Upload)
	}
	leader := w.catalog.Summary().VoterSet.Leader
	position, err := wire.Ask[object.Version](ctx, w.config.Net, leader, peer.KindLedgerAdopt, peer.Bulk, orphans)
	if err != nil {
		return fmt.Errorf("offer %d files to %s: %w", len(orphans), leader, err)
	}
	return w.freshness.Await(ctx, position)
}

// answerAdopt takes one request at a time, which bounds what stolen boxes can make it read, and keeps their allowances exact.
func (d *desk) answerAdopt(ctx context.Context, from roster.Member, orphans []Orphan) (object.Version, error) {
	holder, isEnrolled := d.view.Roster().Lookup(from.Box)
	_, leading := d.voter.Role()
	if !leading || !isEnrolled || len(orphans) > MaxOrphans || !from.Trusted && !d.allowances.spend(from.Box, time.Now()) {
		return 0, object.Refuse(object.NotNow, "%s does not lead the ledger, or has had too many requests from %s", d.config.Self.Box, from.Box)
	}
	holder.Trusted = from.Trusted
	select {
	case d.adopting <- struct{}{}:
		defer func() { <-d.adopting }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	var proposals errgroup.Group
	proposals.SetLimit(adoptedAtOnce)
	for _, c := range d.vetOrphans(holder, orphans) {
		d.config.Log.Warn("adopting a file of unknown fate (see docs/guides/lost-and-found.md)", "name", c.Record.Name, "holder", holder.Box)
		proposals.Go(func() error {
			_, err := d.voter.Propose(ctx, c)
			return err
		})
	}
	err := proposals.Wait()
	return d.view.Position(), err
}

// vetOrphans gives an adoption for each file that the leader too finds Orphaned.
func (d *desk) vetOrphans(holder roster.Member, orphans []Orphan) (adoptions []catalog.Command) {
	tick := d.catalog.Summary().Tick // first: any commit that the search misses then has its result until the adoption has expired
	until := d.view.Ticket(requestLifetime).Until
	var uploads []Provenance
	var records []object.Record
	disputed := map[object.UploadID]bool{}
	mayTakeWord := d.allowUnsigned(holder)
	for _, o := range orphans {
		if intent, isSigned := d.evidence.ReadIntent(o.Intent); isSigned {
			r := intent.Record
			r.PublishedUnixMs = intent.UploadedUnixMs
			mayHaveDiffered := d.catalog.Summary().MayHaveDiffered(intent.Provenance().place().Position)
			disputed[r.Upload] = o.Disputed && mayHaveDiffered && mayTakeWord(r.Size)
			folder := ""
			if disputed[r.Upload] {
				folder = unsignedFolder(holder) // only the holder says that it was not erased
			}
			r.Name = lostFoundName(folder, r.Name, intent.Provenance(), r.Slot.Staging)
			uploads = append(uploads, intent.Provenance())
			records = append(records, r)
		} else if u := o.Unsigned; u != nil && mayTakeWord(u.Size) {
			name := lostFoundName(unsignedFolder(holder), u.Name, Provenance{Upload: u.AdoptedAs(), Version: u.Position}, "")
			uploads = append(uploads, Provenance{Upload: u.Upload})
			records = append(records, object.Record{Name: name, Upload: u.AdoptedAs(), Size: u.Size, Root: u.Root, MD5: u.MD5})
		}
	}
	for i, fate := range d.evidence.Outcomes(uploads) {
		c := catalog.Command{Op: catalog.OpAdopt, Record: records[i], Until: until, TicketUntil: uploads[i].Ticket.Until}
		if disputed[c.Record.Upload] {
			c.TicketUntil = 0 // so that this catalogue's refusal of it is passed over
		}
		c.Record.Version = 0
		c.Record.Holders = []roster.Box{holder.Box}
		c.Record.PublishedUnixMs = cmp.Or(c.Record.PublishedUnixMs, d.calendar.Now().UnixMilli())
		if c.TicketUntil >= tick {
			c.Until = min(c.Until, c.TicketUntil)
		}
		isOrphaned := fate.Outcome == Orphaned || fate.Outcome == Never && disputed[c.Record.Upload]
		if _, isSettled := d.catalog.Settlement(c.Record.Upload, 0); isOrphaned && !isSettled {
			adoptions = append(adoptions, c)
		}
	}
	return adoptions
}

// allowUnsigned returns a function that says whether a holder's own word will do for one more file. An ordinary box may be
// stolen. So its word counts only in a network that has had files from before intents, and only for so much.
func (d *desk) allowUnsigned(holder roster.Member) func(size int64) bool {
	isListed := false
	bytesLeft := holder.DiskBytes / unsignedDiskDivisor
	filesLeft := maxUnsignedFiles
	return func(size int64) bool {
		isSound := size >= 0 && size <= object.MaxBytes
		if !isSound || holder.Trusted || !d.catalog.Summary().Upgraded {
			return isSound && holder.Trusted
		}
		if !isListed {
			isListed = true
			kept := d.view.Versions(object.LostFound+"/"+unsignedFolder(holder), "", 0, maxUnsignedFiles)
			filesLeft -= len(kept)
			for _, r := range kept {
				bytesLeft -= r.Size
			}
		}
		if filesLeft == 0 || size > bytesLeft {
			return false
		}
		filesLeft--
		bytesLeft -= size
		return true
	}
}

// unsignedFolder keeps apart what rests on an ordinary box's word. No bucket is called "-".
func unsignedFolder(holder roster.Member) string {
	if holder.Trusted {
		return ""
	}
	return "-/" + string(holder.Box) + "/"
}

// lostFoundName is that of an upload which was meant for a name.
func lostFoundName(folder string, meant object.Name, p Provenance, partOf object.StagingID) object.Name {
	meant = object.Name(strings.TrimPrefix(string(meant.WithoutQuery()), object.LostFound+"/"))
	if object.CheckStoredName(meant) != nil {
		meant = ""
	}
	meant = meant.Printable()
	return object.LostFoundName(folder+string(cmp.Or(meant, "-/unnamed")), p.place().Position, p.Upload, partOf)
}
