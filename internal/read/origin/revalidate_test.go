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
		s := newInquiries()
		outcome := errors.New("the body was cut short")
		fetch := func() error {
			_, err := s.about(question{name: "old/map"}, 0, func(context.Context, question) (verdict, error) { return verdict{For: time.Hour}, outcome }).await(t.Context())
			return err
		}
		fetch()
		outcome = nil
		if fetch() == nil {
			t.Error("the origin was asked again at once")
		}
		time.Sleep(retryAfter)
		if fetch() != nil {
			t.Error("the failure still stands")
		}
	})
}

func TestAReaderWhoseTimeIsUpTakesItsCopyAndLeavesTheRefreshToGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newInquiries().about(question{name: "old/map"}, 0, func(context.Context, question) (verdict, error) {
			time.Sleep(200 * time.Millisecond)
			return verdict{For: time.Hour}, nil
		})
		if _, err := in.awaitBriefly(t.Context(), time.Now()); err == nil {
			t.Error("it waited for the origin")
		}
		if _, err := in.awaitBriefly(t.Context(), time.Time{}); err != nil {
			t.Errorf("a reader with time to wait got %v", err)
		}
	})
}
