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

type register struct {
	serial   uint64
	furthest object.Version
}

func (r *register) NoteLoan(serial uint64, asOf object.Version) {
	r.serial = serial
	r.furthest = max(r.furthest, asOf)
}

func (r *register) NotedLoans() (uint64, object.Version) { return r.serial, r.furthest }

func open(t *testing.T, dir string) *Store { return openWith(t, dir, new(register)) }

func openWith(t *testing.T, dir string, r Register) *Store {
	t.Helper()
	s, err := Open(filepath.Join(dir, "loans"), r)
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

func TestEveryStartFindsThatLoansWereLost(t *testing.T) {
	for what, c := range map[string]struct {
		fault func(s *Store) error
		want  object.Version
	}{
		"nothing":                    {fault: func(*Store) error { return nil }},
		"a write that was cut short": {fault: func(s *Store) error { return os.WriteFile(filepath.Join(s.dir, ".unfinished"), nil, 0o600) }},
		"an empty disk":              {fault: func(s *Store) error { return os.RemoveAll(s.dir) }, want: 9},
		"a copy from before a loan that goes less far": {fault: func(s *Store) error { return os.Remove(s.pathOf("b/last")) }, want: 9},
		"rot in an earlier loan":                       {fault: func(s *Store) error { return os.Truncate(s.pathOf("b/first"), 1) }, want: 9},
	} {
		dir := t.TempDir()
		r := new(register)
		s := openWith(t, dir, r)
		keep(t, s, "b/first", 5, 9)
		keep(t, s, "b/last", 5, 8)
		if err := c.fault(s); err != nil {
			t.Fatal(err)
		}
		for start := range 2 {
			if got := openWith(t, dir, r).LostUpTo(); got != c.want {
				t.Errorf("after %s, start %d lacks loans up to %d", what, start, got)
			}
		}
	}
}
