package doors

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A scene has one ordinary box that will lag.
type scene struct {
	*story
	late *box
}

func playScene(t *testing.T, play func(*scene)) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := &story{network: startNetwork(t, 1, dir)}
		defer s.stop()
		s.at = s.leader()
		s.begin()
		time.Sleep(version.VisibleIn)
		play(&scene{story: s, late: s.boxes[len(s.boxes)-1]})
	})
}

func (s *scene) expect(host, path string, status int) outcome {
	s.Helper()
	got := s.late.ask(probe{method: "GET", host: host, path: path})
	if got.status != status {
		s.Errorf("%s%.40s got %+v, and not %d", host, path, got, status)
	}
	return got
}

func (s *scene) expectVersion(host, path string, rec object.Record) {
	s.Helper()
	if got := s.expect(host, path, http.StatusOK); got.version != fmt.Sprint(rec.Version) {
		s.Errorf("%s%s got %+v, and not version %d", host, path, got, rec.Version)
	}
}

// inSecondCut checks the box once it has been cut off again, and after each of two restarts.
func (s *scene) inSecondCut(check func()) {
	s.world.IsolateSites(s.late.Site)
	time.Sleep(time.Minute)
	check()
	for range 2 {
		s.Log("it restarts")
		s.cutPower(s.late)
		s.start(s.late)
		check()
	}
}

func (s *scene) remove(name object.Name) {
	_, err := s.at.Publisher.Delete(s.Context(), name, object.Condition{})
	s.must(err)
}

func TestABoxThatIsCutOffAgainServesADeletedFileByNoURL(t *testing.T) {
	playScene(t, func(s *scene) {
		s.expect(hosts[0], "/terms.txt", http.StatusOK)
		s.expect("cdn.example", "/blue/terms.txt", http.StatusOK)
		s.starve(s.laggards())
		s.remove("blue/terms.txt")
		time.Sleep(version.VisibleIn)
		s.expect(address, "/blue/terms.txt", http.StatusNotFound)
		s.inSecondCut(func() {
			s.expect(address, "/blue/terms.txt", http.StatusNotFound)
			s.expect(hosts[0], "/terms.txt", http.StatusServiceUnavailable)
			s.expect("cdn.example", "/blue/terms.txt", http.StatusServiceUnavailable)
		})
	})
}

func TestABoxThatIsCutOffAgainGoesOnServingWhatAnExcerptGave(t *testing.T) {
	playScene(t, func(s *scene) {
		s.expect(hosts[0], "/terms.txt", http.StatusOK)
		s.expect(hosts[0], "/help.html", http.StatusOK)
		s.starve(s.laggards())
		changed := s.publish("blue/terms.txt", false)
		added := s.publish("blue/new.txt", false)
		time.Sleep(version.VisibleIn)
		s.expectVersion(address, "/blue/terms.txt", changed)
		s.expectVersion("cdn.example", "/blue/new.txt", added)
		s.inSecondCut(func() {
			s.expectVersion(address, "/blue/terms.txt", changed)
			s.expectVersion(address, fmt.Sprint("/blue/terms.txt?version=", changed.Version), changed)
			s.expectVersion(hosts[0], "/terms.txt", changed)
			s.expectVersion("cdn.example", "/blue/new.txt", added)
			s.expectVersion(address, "/blue/new.txt", added)
			s.expect(hosts[0], "/help.html", http.StatusOK)
			s.expect("cdn.example", "/blue/terms.txt", http.StatusServiceUnavailable)
		})
		s.world.Heal()
		s.world.SetFilter(nil)
		time.Sleep(time.Minute)
		if _, err := os.Stat(s.pathOf(s.late, "credentials/excerpts")); err == nil || !s.late.ledger.Fresh(s.Context()) {
			s.Error("it has caught up, and still keeps its excerpts, or is not fresh")
		}
	})
}

func TestABoxFallsBackOnTheVersionThatItLastServedByAnExcerpt(t *testing.T) {
	playScene(t, func(s *scene) {
		const path = "/blue/terms.txt"
		s.expect(address, path, http.StatusOK)
		s.starve(s.laggards())
		served := s.publish("blue/terms.txt", false)
		time.Sleep(version.VisibleIn)
		s.expectVersion(address, path, served)
		s.world.Isolate(s.late.Box) // so that it holds neither of these
		s.publish(served.Name, false)
		unfetched := s.publish(served.Name, false)
		s.world.Heal()
		time.Sleep(time.Minute)
		topic := object.Topic{Name: served.Name}
		s.late.ledger.Excerpt(topic, object.AskNow)
		time.Sleep(time.Second)
		if _, isTold := s.late.ledger.Excerpt(topic, object.AskNever).At(served.Name, unfetched.Version); !isTold {
			s.Fatal("it was not told of the newest version")
		}
		s.world.Isolate(s.late.Box)
		s.inSecondCut(func() { s.expectVersion(address, path, served) })
	})
}

func TestALateBoxDoesNotGoBackAtOneURLFromWhatItHasJustServedAtAnother(t *testing.T) {
	playScene(t, func(s *scene) {
		s.starve(s.laggards())
		s.publish("blue/terms.txt", false)
		time.Sleep(version.VisibleIn)
		for i := range 5 {
			s.expect("one.example", "/blue/terms.txt", http.StatusOK)
			newer := s.publish("blue/terms.txt", false)
			time.Sleep(500 * time.Millisecond)
			s.expectVersion(fmt.Sprint(i, ".example"), "/blue/terms.txt", newer)
			began := time.Now()
			s.expectVersion("one.example", "/blue/terms.txt", newer)
			if waited := time.Since(began); waited > time.Second {
				s.Errorf("it waited %v, as if for the next renewal", waited)
			}
		}
	})
}

func TestAnErasureThatAPlainReadHasShownHoldsForItsNumberInASecondCut(t *testing.T) {
	playScene(t, func(s *scene) {
		erased := s.numbered[0]
		path := fmt.Sprintf("/%s?version=%d", erased.Name, erased.Version)
		s.expect(address, path, http.StatusOK)
		s.starve(s.laggards())
		_, err := s.at.Publisher.Erase(s.Context(), erased.Name, erased.Version)
		s.must(err)
		time.Sleep(version.VisibleIn)
		s.expect(address, "/"+string(erased.Name), http.StatusOK)
		s.inSecondCut(func() { s.expect(address, path, http.StatusServiceUnavailable) })
	})
}

func TestABoxWhoseExcerptsHaveRottedAnswersNothingUntilItReachesALeader(t *testing.T) {
	playScene(t, func(s *scene) {
		const path = "/blue/terms.txt"
		s.expect(address, path, http.StatusOK)
		s.starve(s.laggards())
		s.remove("blue/terms.txt")
		time.Sleep(version.VisibleIn)
		s.expect(address, path, http.StatusNotFound)
		s.world.IsolateSites(s.late.Site)
		s.cutPower(s.late)
		file := s.pathOf(s.late, "credentials/excerpts")
		data, err := os.ReadFile(file)
		s.must(err)
		data[len(data)/2]++
		s.must(os.WriteFile(file, data, 0o600))
		s.start(s.late)
		s.inSecondCut(func() { s.expect(address, path, http.StatusServiceUnavailable) })
		s.world.Heal()
		s.world.SetFilter(nil)
		time.Sleep(time.Minute)
		s.expect(address, path, http.StatusNotFound)
		s.expect(address, "/blue/help.html", http.StatusOK)
	})
}

func TestABoxThatCannotSyncAnExcerptServesOnlyWhatIsUnchanged(t *testing.T) {
	playScene(t, func(s *scene) {
		obstacle := s.pathOf(s.late, "credentials/excerpts.new")
		s.must(os.MkdirAll(obstacle+"/full", 0o700))
		s.starve(s.laggards())
		changed := s.publish("blue/terms.txt", false)
		time.Sleep(version.VisibleIn)
		s.expect(address, "/blue/terms.txt", http.StatusServiceUnavailable)
		s.expect(address, "/blue/help.html", http.StatusOK)
		s.must(os.RemoveAll(obstacle))
		s.expectVersion(address, "/blue/terms.txt", changed)
	})
}

func TestALateBoxTakesARevokedTokenAtNoDoor(t *testing.T) {
	playScene(t, func(s *scene) {
		s.issueTokens()
		s.late = s.laggards()[0]
		revoked := s.tokens[0].publisher
		time.Sleep(version.VisibleIn)
		s.starve(s.laggards())
		s.must(s.at.keyring.Revoke(s.Context(), revoked.AccessKey))
		time.Sleep(version.VisibleIn)
		check := func() {
			for _, p := range []probe{
				{method: "POST", path: "/-/sign/green/?for=1h", bearer: revoked.Token},
				{method: "GET", path: "/-/stderr/blue/app.wasm", bearer: revoked.Token},
				{method: "GET", path: "/-/list/docs/", bearer: revoked.Token},
				{method: "GET", path: "/blue?cors", isS3: true, keys: &revoked},
				{method: "POST", path: "/blue/big?uploads", isS3: true, keys: &revoked},
			} {
				p.host = address
				if got := s.late.ask(p); got.status != http.StatusUnauthorized && got.status != http.StatusForbidden {
					s.Errorf("%s got %+v", p, got)
				}
			}
		}
		check()
		good := probe{method: "POST", host: address, path: "/-/sign/green/?for=1h", bearer: s.publisherToken()}
		if got := s.late.ask(good); got.status != http.StatusOK {
			s.Errorf("a good token got %+v", got)
		}
		s.inSecondCut(check)
	})
}

func TestAServiceIsNotRunByPowersThatItsBoxWasToldHaveChanged(t *testing.T) {
	playScene(t, func(s *scene) {
		const call = "/-/run/blue/app.wasm"
		if got := s.late.ask(probe{method: "GET", host: address, path: call}); got.status == http.StatusServiceUnavailable {
			s.Fatalf("before the change it got %+v", got)
		}
		s.starve(s.laggards())
		s.configure("blue", object.BucketChange{Writable: &[]string{"state/"}})
		time.Sleep(version.VisibleIn)
		s.expect(address, "/blue/terms.txt", http.StatusOK)
		s.inSecondCut(func() { s.expect(address, call, http.StatusServiceUnavailable) })
	})
}

func TestALateBoxHoldsARequestForTenSecondsAtMostHoweverOftenItIsResolved(t *testing.T) {
	playScene(t, func(s *scene) {
		s.starve(s.laggards())
		s.publish("blue/terms.txt", false)
		time.Sleep(version.VisibleIn)
		s.world.SetRTT(func(a, b roster.Site) time.Duration {
			if a != b && (a == s.late.Site || b == s.late.Site) {
				return 700 * time.Millisecond
			}
			return 2 * time.Millisecond
		})
		if got := s.expect(address, "/blue/never", http.StatusServiceUnavailable); got.took > version.VisibleIn {
			s.Errorf("it took %v", got.took)
		}
	})
}

func TestWhatOneExcerptHasShownToBeClosedIsServedByNoURLInASecondCut(t *testing.T) {
	playScene(t, func(s *scene) {
		s.issueTokens()
		revoked := s.tokens[0]
		good := s.tokens[1]
		expectOthers := func(status int) {
			t.Helper()
			s.expect(address, "/docs/help.html", status)
			s.expect(address, fmt.Sprint("/docs/terms.txt?version=", s.numbered[4].Version), status)
			s.expect(address, "/green/help.html?"+revoked.links["green"], status)
			s.expect(hosts[0], "/help.html", status)
		}
		time.Sleep(version.VisibleIn)
		expectOthers(http.StatusOK)
		s.starve(s.laggards())
		s.configure("docs", object.BucketChange{Private: new(true)})
		s.must(s.at.keyring.Revoke(s.Context(), revoked.publisher.AccessKey))
		s.moveHost(hosts[0], "")
		s.moveHost(hosts[0], "green")
		time.Sleep(version.VisibleIn)
		s.expect(address, "/docs/terms.txt", http.StatusUnauthorized)
		s.expect(hosts[0], "/terms.txt", http.StatusUnauthorized)
		s.inSecondCut(func() {
			expectOthers(http.StatusServiceUnavailable)
			s.expect(address, "/blue/help.html", http.StatusOK)
			for _, bucket := range []string{"docs", "green"} {
				got := s.expect(address, "/"+bucket+"/help.html?"+good.links[bucket], http.StatusOK)
				if !strings.HasPrefix(got.caching, "private") {
					s.Errorf("a good link to %s got %+v", bucket, got)
				}
			}
		})
	})
}

// crowd has a thousand names that are made up wanted at a box each second, until stop is called.
func (s *story) crowd(b *box) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var crowd sync.WaitGroup
	crowd.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			b.ledger.Excerpt(object.Topic{Name: object.Name(fmt.Sprint("junk/", i))}, object.AskNow)
			time.Sleep(time.Millisecond)
		}
	})
	time.Sleep(time.Second)
	return func() {
		cancel()
		crowd.Wait()
	}
}

func TestACrowdOfMadeUpNamesDoesNotHoldUpARealOne(t *testing.T) {
	playScene(t, func(s *scene) {
		s.starve(s.laggards())
		changed := s.publish("blue/terms.txt", false)
		time.Sleep(version.VisibleIn)
		s.late = s.laggards()[0]
		defer s.crowd(s.late)()
		s.expectVersion(address, "/blue/terms.txt", changed)
	})
}

// servedInACrowd makes changes while a box lags, and lists the reads that it then serves, while so
// many other names are wanted that those get no excerpts.
func servedInACrowd(t *testing.T, change func(*story) []probe) (served error) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := &story{network: startNetwork(t, 1, dir)}
		defer s.stop()
		s.at = s.leader()
		s.begin()
		late := s.laggards()[0]
		time.Sleep(version.VisibleIn)
		s.starve(s.laggards())
		closed := change(s)
		time.Sleep(version.VisibleIn)
		defer s.crowd(late)()
		for i, got := range late.askAll(closed) {
			if got.status < http.StatusBadRequest {
				served = errors.Join(served, fmt.Errorf("%s got %+v", closed[i], got))
			}
		}
	})
	return served
}

func TestACrowdOfOtherNamesDoesNotMakeALateBoxServeWhatHasBeenClosed(t *testing.T) {
	t.Parallel()
	served := servedInACrowd(t, func(s *story) []probe {
		s.configure("docs", object.BucketChange{Private: new(true)})
		s.must(s.at.keyring.Revoke(s.Context(), s.tokens[0].publisher.AccessKey))
		s.moveHost(hosts[0], "")
		s.moveHost(hosts[0], "green")
		return []probe{
			{method: "GET", host: address, path: "/docs/help.html"},
			{method: "GET", host: address, path: "/green/help.html?" + s.tokens[0].links["green"]},
			{method: "GET", host: hosts[0], path: "/help.html"},
		}
	})
	if served != nil {
		t.Error(served)
	}
}

func TestACrowdOfOtherNamesDoesNotMakeALateBoxServeAnErasedVersion(t *testing.T) {
	t.Parallel()
	served := servedInACrowd(t, func(s *story) []probe {
		rec := s.numbered[0]
		path := fmt.Sprintf("/%s?version=%d", rec.Name, rec.Version)
		s.laggards()[0].ask(probe{method: "GET", host: address, path: path}) // so that it has a copy
		_, err := s.at.Publisher.Erase(s.Context(), rec.Name, rec.Version)
		s.must(err)
		// Each host name makes another topic, and there are more than can get places.
		reads := make([]probe, 600)
		for i := range reads {
			reads[i] = probe{method: "GET", host: fmt.Sprint(i, ".example"), path: path}
		}
		return reads
	})
	if served != nil {
		t.Error(served)
	}
}

func TestABoxThatIsCutOffAgainGoesBackToAnOldRuleAtNoHostName(t *testing.T) {
	playScene(t, func(s *scene) {
		var files []object.Version
		for _, key := range keys {
			files = append(files, s.publish(object.Name("blue/"+key), true).Version)
		}
		deploy := func(redirects string) {
			site := object.SiteRules{RuleFiles: object.RuleFiles{Redirects: redirects}}
			_, err := s.at.ledger.Deploy(s.Context(), "blue", files, site, "", 0)
			s.must(err)
			time.Sleep(version.VisibleIn)
		}
		s.configure("blue", object.BucketChange{Hosts: &hosts})
		deploy("/same /index.html 302\n/offer /old 302")
		s.expect(hosts[1], "/offer", http.StatusFound)
		s.expect(hosts[1], "/terms.txt", http.StatusOK)
		s.expect(hosts[1], "/help.html", http.StatusOK)
		s.starve(s.laggards())
		deploy("/same /index.html 302\n/offer /new 301\n/terms.txt /new 301")
		s.expect(hosts[0], "/offer", http.StatusMovedPermanently)
		s.expect(hosts[0], "/terms.txt", http.StatusMovedPermanently)
		s.inSecondCut(func() {
			s.expect(hosts[0], "/offer", http.StatusMovedPermanently)
			s.expect(hosts[1], "/same", http.StatusFound)
			s.expect(hosts[1], "/help.html", http.StatusOK)
			for _, path := range []string{"/offer", "/terms.txt"} {
				got := s.late.ask(probe{method: "GET", host: hosts[1], path: path})
				if got.status != http.StatusMovedPermanently && got.status != http.StatusServiceUnavailable {
					s.Errorf("%s got %+v", path, got)
				}
			}
		})
	})
}

func TestABoxThatLosesItsLedgerKeepsWhatItWasTold(t *testing.T) {
	playScene(t, func(s *scene) {
		const path = "/blue/terms.txt"
		s.expect(address, "/blue/help.html", http.StatusOK) // so that it has a copy
		s.expect(address, path, http.StatusOK)
		s.starve(s.laggards())
		s.remove("blue/terms.txt")
		time.Sleep(version.VisibleIn)
		s.expect(address, path, http.StatusNotFound)
		s.world.IsolateSites(s.late.Site) // its site-mate can give it back all that its ledger had
		s.cutPower(s.late)
		s.must(os.RemoveAll(s.pathOf(s.late, "ledger")))
		s.start(s.late)
		s.inSecondCut(func() {
			s.expect(address, path, http.StatusNotFound)
			s.expect(address, "/blue/help.html", http.StatusOK)
		})
	})
}

func TestAParentThatAnswersOnlyAboutTokensCannotHaveADeletedFileServed(t *testing.T) {
	playScene(t, func(s *scene) {
		const path = "/blue/terms.txt"
		s.expect(address, path, http.StatusOK)
		s.isWithheld = func(m peer.Message) bool {
			return m.Kind == peer.KindLedgerExcerpt && !bytes.Contains(m.Body, []byte("-/"))
		}
		s.starve(s.laggards())
		s.remove("blue/terms.txt")
		time.Sleep(version.VisibleIn)
		for range 4 {
			s.expect(address, path, http.StatusServiceUnavailable)
		}
	})
}
