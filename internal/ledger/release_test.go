package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// stage saves a file of bucket "app". Its size stands for its bytes.
func (n *network) stage(l *run, key string, size int64) object.Version {
	n.Helper()
	file := draft("app/" + object.Name(key))
	file.Size = size
	file.Staged = true
	staged, err := l.Commit(n.Context(), file, object.Condition{}, l.Ticket(time.Minute))
	if err != nil {
		n.Fatal(err)
	}
	return staged.Version
}

func (n *network) deploy(l *run, files ...object.Version) object.Version {
	n.Helper()
	release, err := l.Deploy(n.Context(), "app", files, object.SiteRules{}, "", 0)
	if err != nil {
		n.Fatal(err)
	}
	return release
}

func TestTheEarlierReleaseIsTheLastThatWasDifferent(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		l := n.at("s1-1")
		good := n.stage(l, "index", 1)
		n.deploy(l, good)
		n.deploy(l, good)
		if _, err := l.Earlier("app"); reason(err) != object.NotFound {
			n.Errorf("with one folder deployed twice: %v", err)
		}
		bad := n.stage(l, "index", 2)
		n.deploy(l, bad)
		n.deploy(l, bad)
		present := n.deploy(l, n.stage(l, "index", 2)) // as when a holder is down, and the same bytes are uploaded again
		earlier, err := l.Earlier("app")
		if err != nil || earlier.Files[0].Stored != good || earlier.Replaces != present {
			n.Fatalf("the earlier release is %+v: %v", earlier, err)
		}

		// A rollback that was overtaken would not bring back the release before.
		latest := n.deploy(l, n.stage(l, "index", 3))
		_, err = l.Deploy(n.Context(), "app", []object.Version{good}, earlier.Rules, "", earlier.Replaces)
		if reason(err) != object.NotNow || l.Bucket("app").Release != latest {
			n.Errorf("a rollback of a release that has been replaced: %v", err)
		}
	})
}

func TestReleasesGiveNoMoreVersionsThanTheQuotaAllows(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		const records = 12
		l := n.at("s1-1")
		if err := l.Configure(n.Context(), "app", object.BucketChange{QuotaBytes: new(int64(records * 256))}); err != nil {
			n.Fatal(err)
		}
		files := []object.Version{n.stage(l, "a", 1), n.stage(l, "b", 1)}
		change := func(at *run, i int) error {
			rules := object.SiteRules{RuleFiles: object.RuleFiles{Redirects: fmt.Sprint(i)}}
			_, err := at.Deploy(n.Context(), "app", files, rules, fmt.Sprint("order ", i), 0)
			return err
		}
		if err := change(l, 0); err != nil {
			n.Fatal(err)
		}
		first := l.Bucket("app").Release
		var orders sync.WaitGroup
		for i := range 20 {
			orders.Go(func() {
				if err := change(n.at(n.all[i%len(n.all)]), 1+i); err != nil && reason(err) != object.NoRoom {
					n.Error(err)
				}
			})
		}
		orders.Wait()
		time.Sleep(time.Second)
		if links := len(l.Versions("app/", "", 0, 100)); links != records {
			n.Fatalf("the bucket has %d versions, and room for %d", links, records)
		}
		if release, err := l.Repeat(n.Context(), "app", "order 0"); release != first {
			n.Errorf("the repeat of release %d gave %d, %v", first, release, err)
		}
		for _, name := range []object.Name{"app/a", "app/b"} {
			if _, err := l.Erase(n.Context(), name, first); err != nil {
				n.Fatal(err)
			}
		}
		if err := change(l, 99); err != nil {
			n.Errorf("once there is room again: %v", err)
		}
	})
}

func TestTheAbortOfAStagedUploadCommitsNothing(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		l := n.at("s1-1")
		file := draft("app/a")
		file.Staged = true
		ticket := l.Ticket(time.Minute)
		for _, c := range []object.Condition{object.Never(), {}} { // the abort, and then the commit that it overtook
			if rec, err := l.Commit(n.Context(), file, c, ticket); reason(err) != object.ConditionFailed {
				n.Errorf("with %+v it gave version %d, %v", c, rec.Version, err)
			}
		}
	})
}

func TestAdminsWhoAreAllRevokedAtOnceLeaveOne(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		keyringAt := func(box roster.Box) *access.Keyring { return access.New(n.at(box), []byte("secret")) }
		for range len(n.all) - 1 {
			if _, err := keyringAt("s0-0").Create(n.Context(), access.Grant{Role: access.Admin}); err != nil {
				n.Fatal(err)
			}
		}
		time.Sleep(time.Second)
		var orders sync.WaitGroup
		for i, admin := range keyringAt("s0-0").Grants() {
			orders.Go(func() {
				if err := keyringAt(n.all[i]).Revoke(n.Context(), admin.ID); err != nil && reason(err) != object.Forbidden {
					n.Error(err)
				}
			})
		}
		orders.Wait()
		time.Sleep(time.Second)
		left := slices.DeleteFunc(keyringAt("s0-0").Grants(), func(g access.Grant) bool { return g.Revoked })
		if len(left) != 1 {
			n.Errorf("the admins left are %+v", left)
		}
	})
}

func TestBoxesThatJoinAtOnceDoNotOverdrawTheirToken(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		pair := roster.Admission{Token: "pair", Boxes: 2}
		var joins sync.WaitGroup
		for i := range 8 {
			joins.Go(func() {
				newcomer := roster.Member{Box: roster.Box(fmt.Sprint("new-", i)), Site: "s9"}
				if err := n.at(n.all[i%len(n.all)]).Admit(n.Context(), newcomer, pair); err != nil && reason(err) != object.Unauthenticated {
					n.Error(err)
				}
			})
		}
		joins.Wait()
		time.Sleep(time.Second)
		if joined := n.at("s0-0").Roster().In("s9"); len(joined) != pair.Boxes {
			n.Errorf("these joined: %v", joined)
		}
	})
}

// Each has as long as a visit to a trusted box lasts, which is enough for about fifty joins in a row.
func TestAFleetThatJoinsAtOnceOverLongLinksIsAdmitted(t *testing.T) {
	t.Parallel()
	const (
		fleet = 250
		visit = 9 * time.Second
	)
	for kind, c := range map[string]struct{ limit, admitted int }{
		"with no limit":       {admitted: fleet},
		"with room for all":   {limit: fleet, admitted: fleet},
		"up to a lower limit": {limit: 200, admitted: 200},
	} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
				n.SetRTT(farApart)
				ctx, cancel := context.WithTimeout(n.Context(), visit)
				defer cancel()
				var unanswered atomic.Int64
				var joins sync.WaitGroup
				for i := range fleet {
					joins.Go(func() {
						newcomer := roster.Member{Box: roster.Box(fmt.Sprint("new-", i)), Site: "s9"}
						err := n.at(n.all[i%len(n.all)]).Admit(ctx, newcomer, roster.Admission{Token: "fleet", Boxes: c.limit})
						if err != nil && reason(err) != object.Unauthenticated {
							unanswered.Add(1)
						}
					})
				}
				joins.Wait()
				time.Sleep(time.Second)
				if joined := len(n.at("s0-0").Roster().In("s9")); joined != c.admitted || unanswered.Load() > 0 {
					n.Errorf("%d joined, not %d, and %d had no answer", joined, c.admitted, unanswered.Load())
				}
			})
		})
	}
}

// Its files were never staged, so it is refused, but only once every box has applied it.
func TestAnEntryHasRoomForTheLargestRelease(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 3}, func(n *network) {
		var files []object.Version
		for i := range object.Version(object.MaxListedFiles) {
			files = append(files, (i+1)<<24)
		}
		rules := object.SiteRules{RuleFiles: object.RuleFiles{Redirects: strings.Repeat("#", object.MaxRuleBytes)}}
		l := n.at("s2-2")
		if _, err := l.Deploy(n.Context(), "app", files, rules, "request", 0); !errors.Is(err, object.ErrFileErased) {
			n.Fatalf("the deploy gave %v", err)
		}
		n.seen(5*time.Second, n.publish("s2-2", "maps/next"), n.all)
	})
}
