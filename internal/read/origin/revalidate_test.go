package origin

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFailureStandsOnlyBrieflyHoweverLongItsAnswerMightHaveBeenKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, outcome := newInquiries(), errors.New("the body was cut short")
		fetch := func() error {
			_, err := s.about(question{name: "old/map"}, 0, func(context.Context, question) (verdict, error) { return verdict{For: time.Hour}, outcome }).await(t.Context())
			return err
		}
		fetch()
		if outcome = nil; fetch() == nil {
			t.Error("the origin was asked again at once")
		}
		if time.Sleep(retryAfter); fetch() != nil {
			t.Error("the failure still stands")
		}
	})
}
