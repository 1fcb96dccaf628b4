package borrowed

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/object"
)

func open(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := Open(filepath.Join(dir, "loans"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func keep(t *testing.T, s *Store, name object.Name, version, asOf object.Version) {
	t.Helper()
	if err := s.Keep(name, &object.Loan{AsOf: asOf, Newest: object.Record{Name: name, Version: version}}); err != nil {
		t.Fatal(err)
	}
}

func TestTheLastFewVersionsOutlastARestart(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	for v := object.Version(1); v <= 6; v++ {
		keep(t, s, "b/menu", v, v)
	}
	keep(t, s, "b/menu", 6, 9)
	keep(t, s, "b/menu", 1, 1) // by a read that was slow
	var got []object.Version
	for _, loan := range open(t, dir).Of("b/menu") {
		got = append(got, loan.AsOf)
	}
	if !slices.Equal(got, []object.Version{9, 5, 4, 3}) {
		t.Errorf("it has loans as of %v", got)
	}
}

func TestARottenLoanIsNotGoneBy(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	keep(t, s, "b/menu", 5, 5)
	data, _ := os.ReadFile(s.pathOf("b/menu"))
	data[len(data)-1]++
	if err := os.WriteFile(s.pathOf("b/menu"), data, 0o600); err != nil {
		t.Fatal(err)
	}
	if loans := open(t, dir).Of("b/menu"); loans != nil {
		t.Errorf("it has %+v", loans)
	}
}

func TestAFullStoreForgetsNothingUntilTheCatalogueHasIt(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	keep(t, s, "b/menu", 5, 5)
	s.bytes = maxBytes
	if err := s.Keep("b/map", &object.Loan{AsOf: 6}); !errors.Is(err, ErrFull) || s.Of("b/menu") == nil {
		t.Fatalf("it said %v, and has %v", err, s.Of("b/menu"))
	}
	s.Run(t.Context(), func(_ context.Context, position object.Version) error {
		if position > 5 {
			return context.Canceled
		}
		keep(t, s, "b/menu", 5, 7)
		return nil
	})
	if s.Of("b/menu") == nil {
		t.Fatal("a loan was dropped before the catalogue had reached it")
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	s.Run(ctx, func(context.Context, object.Version) error { return nil })
	keep(t, s, "b/map", 8, 8)
	if loans := open(t, dir).Of("b/menu"); loans != nil {
		t.Errorf("it still has %+v", loans)
	}
}

// If Keep waited for the disk, every goroutine in the bubble would be blocked, which fails the test.
func TestADiskThatHangsRefusesLoansAndHoldsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		write := s.writeFile
		mended := make(chan struct{})
		s.writeFile = func(path string, data []byte) error {
			<-mended
			return write(path, data)
		}
		for _, name := range []object.Name{"b/first", "b/behind-it"} {
			if err := s.Keep(name, &object.Loan{AsOf: 1}); !errors.Is(err, ErrSlow) || len(s.Of(name)) != 0 {
				t.Errorf("keeping %s gave %v, and %v", name, err, s.Of(name))
			}
		}
		close(mended)
		synctest.Wait()
		keep(t, s, "b/later", 2, 2)
	})
}

func TestNoLoanIsKeptWhileItsVolumeIsAway(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	if err := errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	err := s.Keep("b/menu", &object.Loan{AsOf: 5})
	if made, _ := os.ReadDir(dir); err == nil || len(made) > 0 {
		t.Errorf("keeping it gave %v, and made %v", err, made)
	}
}
