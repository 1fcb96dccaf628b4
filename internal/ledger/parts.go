package ledger

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/ledger/bootdate"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/follow"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/ledger/witness"
)

// A Ledger is made of these parts and Freshness. Each uses only those before it in assemble.

// A View answers from this box's own catalogue. It sends nothing, and waits only a moment, to apply deferred entries of a name that is looked up.
type View struct {
	catalog *catalog.Catalog
	// follower is nil if nothing is deferred.
	follower    *follow.Follower
	rosterQuota atomic.Pointer[rosterQuota]
}

// A Calendar tells the date, by the voters' clocks where it can.
type Calendar struct {
	config   *Config
	replica  *replica.Replica
	bootDate *bootdate.File
}

// Evidence signs and checks what boxes show each other, and says what became of an upload.
type Evidence struct {
	config    *Config
	catalog   *catalog.Catalog
	replica   *replica.Replica
	view      *View
	calendar  *Calendar
	freshness *Freshness
}

// A Writer takes this box's requests to the leader, in order, and waits until they are saved.
type Writer struct {
	config       *Config
	catalog      *catalog.Catalog
	replica      *replica.Replica
	voter        *voting.Voter
	follower     *follow.Follower
	forkDetector *witness.ForkDetector
	view         *View
	calendar     *Calendar
	freshness    *Freshness
	evidence     *Evidence

	run      runID
	callOffs callOffs
	orders   openOrders
	savers   *savers
}

// A desk is the leader's side of every write: it admits, vets and proposes what boxes ask for.
type desk struct {
	config   *Config
	catalog  *catalog.Catalog
	replica  *replica.Replica
	voter    *voting.Voter
	view     *View
	calendar *Calendar
	evidence *Evidence
	writer   *Writer

	opened time.Time
	// openedUnixMs is the earliest date that opened can have, going by the newest write.
	openedUnixMs atomic.Int64
	allowances   allowances
	vetting      [vettingLanes]lane
	fetches      pendingFetches
	contenders   contenders
	writers      writers
	adopting     chan struct{} // full while the leader answers a holder
}

// assemble makes a ledger's parts. They need connect before they are used.
func assemble(c Config, r *replica.Replica) *Ledger {
	l := &Ledger{config: c, replica: r, catalog: r.Catalog, opened: time.Now()}
	config := &l.config
	l.View = &View{catalog: r.Catalog}
	l.Calendar = &Calendar{config: config, replica: r, bootDate: bootdate.Open(c.BootDate)}
	l.Freshness = &Freshness{config: config, catalog: r.Catalog, replica: r, view: l.View}
	l.Evidence = &Evidence{
		config: config, catalog: r.Catalog, replica: r,
		view: l.View, calendar: l.Calendar, freshness: l.Freshness,
	}
	l.Writer = &Writer{
		config: config, catalog: r.Catalog, replica: r,
		view: l.View, calendar: l.Calendar, freshness: l.Freshness, evidence: l.Evidence,
		run:    runID(rand.Uint64() | 1), // never zero
		savers: newSavers(c.Net, r.Catalog),
	}
	l.savers.checkOwn = l.checkHalt
	l.desk = &desk{
		config: config, catalog: r.Catalog, replica: r,
		view: l.View, calendar: l.Calendar, evidence: l.Evidence, writer: l.Writer,
		opened: l.opened, adopting: make(chan struct{}, 1),
	}
	for i := range l.desk.vetting {
		l.desk.vetting[i].turn = make(chan struct{}, 1)
	}
	return l
}

// connect gives the parts the voter, the follower and the fork detector, which are made from them.
func (l *Ledger) connect() {
	l.View.follower = l.follower
	l.Freshness.follower = l.follower
	l.Freshness.excerpts = l.excerpts
	l.Writer.follower = l.follower
	l.Writer.voter = l.voter
	l.Writer.forkDetector = l.forkDetector
	l.desk.voter = l.voter
}
