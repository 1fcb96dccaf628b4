// Package gate tries every kind of request that changes anything, at each port, with its client gone or its token revoked.
package gate

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A network has three sites, each with one trusted box and two ordinary ones. The faulty box does not lead at first.
type network struct {
	*harness.Network
	t               *testing.T
	faulty, healthy *harness.Box
	root            keys
	origin, script  string
}

// A trial is one kind's request, in a bucket of its own.
type trial struct {
	*bucket
	kind
	title   string
	request request
	conn    *net.TCPConn
	// confirmed is the bucket's state, which the request must not change.
	confirmed string
}

func start(t *testing.T, wanted func(kind) bool) (*network, []*trial) {
	t.Parallel()
	n := &network{Network: harness.Start(t, 3, 3, "--trusted", "1"), t: t, script: string(servicetest.Script(t))}
	n.root = keys{Token: n.Token, AccessKey: n.S3.AccessKey, SecretKey: n.S3.SecretKey}
	var status struct{ Leader string }
	harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
	followers := n.Where(func(b *harness.Box) bool { return !b.Ordinary && b.Name != status.Leader })
	n.faulty = followers[0]
	n.healthy = followers[1]
	origin := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(origin.Close)
	n.origin = origin.URL

	authority := certificatetest.NewAuthority(t)
	certificate := func() string {
		pair := authority.Issue(time.Hour, "riders.example")
		return fmt.Sprintf(`{"chain": %q, "key": %q}`, pair.Chain, pair.Key)
	}
	var trials []*trial
	for title, k := range allKinds(certificate) {
		if wanted(k) {
			trials = append(trials, &trial{bucket: &bucket{network: n, name: fmt.Sprint("trial-", len(trials))}, kind: k, title: title})
		}
	}
	together(trials, func(tr *trial) {
		tr.must(web("PUT /{bucket}/k", "first"))
		tr.request = tr.prepare(tr.bucket)
		tr.insist(n.faulty, s3("GET /{bucket}?versions", "")) // so that it has heard of all that
	})
	return n, trials
}

func together(trials []*trial, step func(*trial)) {
	var steps sync.WaitGroup
	for _, tr := range trials {
		steps.Go(func() { step(tr) })
	}
	steps.Wait()
}

// judge insists that no request has had an effect. It then makes each again as it should be made, to show that nothing else was wrong with it.
func (n *network) judge(trials []*trial) {
	together(trials, func(tr *trial) {
		if a := answerOn(tr.conn); a.isSuccess() {
			n.t.Errorf("%s got %v", tr.title, a)
		}
	})
	trials[0].insist(n.faulty, web("PUT /last/write", "")) // which follows all that the box has given up on
	together(trials, func(tr *trial) {
		if state := tr.state(); state != tr.confirmed {
			n.t.Errorf("%s changed\n%sto\n%s", tr.title, tr.confirmed, state)
		}
	})
	for _, removesBox := range []bool{false, true} {
		together(trials, func(tr *trial) {
			if tr.needsEmergency || tr.removesBox != removesBox {
				return
			}
			if a := tr.insist(n.faulty, tr.request); !a.isSuccess() {
				n.t.Errorf("with no fault, %s got %v", tr.title, a)
			}
		})
	}
}

func canUndo(k kind) bool { return k.later != nil }

// abandon sends each request to the faulty box, leaves it, and has the later change confirmed at another.
func (n *network) abandon(trials []*trial) {
	together(trials, func(tr *trial) {
		tr.conn = tr.send(n.faulty, n.root, tr.request)
		time.Sleep(300 * time.Millisecond) // for a box that is running to begin its commit
		tr.conn.CloseWrite()
		tr.later(tr.bucket)
		tr.confirmed = tr.state()
	})
}

func TestNoRequestThatIsAbandonedAtAPausedBoxUndoesALaterChange(t *testing.T) {
	n, trials := start(t, canUndo)
	thaw := harness.Freeze(t, []*harness.Box{n.faulty})
	n.abandon(trials)
	thaw()
	n.judge(trials)
}

func TestNoRequestThatIsAbandonedAtACutOffBoxUndoesALaterChange(t *testing.T) {
	n, trials := start(t, canUndo)
	n.Cut(n.faulty.Site)
	n.abandon(trials)
	n.Heal()
	n.judge(trials)
}

func TestNoRequestWhoseClientsLeavingIsHiddenByACutUndoesALaterChange(t *testing.T) {
	n, trials := start(t, canUndo)
	n.Cut(n.faulty.Site)
	together(trials, func(tr *trial) {
		tr.conn = tr.send(n.faulty, n.root, tr.request)
		time.Sleep(1500 * time.Millisecond)
		tr.later(tr.bucket)
		tr.confirmed = tr.state()
	})
	n.Heal()
	n.judge(trials)
}

func TestNoRequestTakesEffectAfterItsTokenIsRevoked(t *testing.T) {
	n, trials := start(t, func(kind) bool { return true })
	operator := trials[0].bucket
	doomed := operator.newKeys("admin")
	operator.insist(n.faulty, s3("GET /{bucket}?versions", ""))
	together(trials, func(tr *trial) { tr.confirmed = tr.state() })
	n.Cut(n.faulty.Site)
	together(trials, func(tr *trial) { tr.conn = tr.send(n.faulty, doomed, tr.request) })
	operator.must(admin("DELETE /v1/tokens/"+doomed.AccessKey, ""))
	n.Heal()
	n.judge(trials)
}

func TestARollbackLeavesOutAFileThatIsRemovedWhileItRuns(t *testing.T) {
	n, _ := start(t, func(kind) bool { return false })
	var races sync.WaitGroup
	for i := range 20 {
		races.Go(func() {
			b := &bucket{network: n, name: fmt.Sprint("site-", i)}
			b.must(b.release("1"))
			b.must(b.release("2"))
			rollback := b.send(n.faulty, n.root, web("POST /-/rollback/{bucket}", ""))
			time.Sleep(time.Duration(i) * 20 * time.Millisecond)
			b.must(web("DELETE /{bucket}/same", ""))
			answerOn(rollback)
			if listed := b.must(s3("GET /{bucket}?list-type=2", "")); strings.Contains(listed, "<Key>same</Key>") {
				t.Errorf("the file is back in %s", b.name)
			}
		})
	}
	races.Wait()
}
