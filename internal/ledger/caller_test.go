package ledger_test

import (
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

func TestARequestThatNamesNoCallerChangesNothing(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		l := n.at(n.all[0])
		saved := n.publish(n.all[0], page)
		request := api.WithClient(n.Context(), nil)
		_, deleting := l.Delete(request, page, object.Condition{})
		_, releasing := l.Erase(request, page, saved.Version)
		for _, err := range []error{deleting, releasing, l.Set(request, "colour", nil), l.Uninvite(request, "id")} {
			if reason(err) != object.Forbidden {
				n.Errorf("it got %v", err)
			}
		}
	})
}

func TestABoxThatHasYetToHearOfARevocationReleasesNothingForThatToken(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		behind := without(n.all, leader)[0]
		keyring := access.New(n.at(leader), []byte("secret"))
		keys, err := keyring.Create(n.Context(), access.Grant{Role: access.Publisher})
		n.must(err)
		saved := n.publish(behind, page)
		n.must(keyring.Revoke(n.Context(), keys.AccessKey))
		unchecked := caller.With(n.Context(), caller.Caller{Tokens: []string{keys.AccessKey}})
		_, err = n.at(behind).Erase(unchecked, page, saved.Version)
		if _, isKept := n.at(behind).Lookup(saved.Version); !isKept || reason(err) != object.Unauthenticated {
			n.Errorf("the release got %v", err)
		}
	})
}

func TestAnAssumptionThatFailsInMidCommitIsReportedOnceTheChangeCanNoLongerHappen(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		leader := n.status().Leader
		l := n.at(without(n.all, leader)[0])
		errWritten := object.Refuse(object.Conflict, "the page has been written")
		ctx := caller.BasedOn(n.Context(), object.Basis{Name: page}, func() error {
			if _, exists := l.Newest(page); exists {
				return errWritten
			}
			n.publish(leader, page)
			return nil
		})
		err := l.Set(ctx, "colour", []byte("red"))
		if _, isSet := l.Setting("colour"); isSet || err != errWritten {
			n.Errorf("the order got %v", err)
		}
	})
}
