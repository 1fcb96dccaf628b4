package launch

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"aead.dev/minisign"
)

// onTrial gives a launcher whose box has just asked for a script to be tried.
func onTrial(t *testing.T, script string) launcher {
	public, private, _ := minisign.GenerateKey(nil)
	l := launcher{
		Config:    Config{TrialTime: time.Second, Log: slog.New(slog.DiscardHandler)},
		store:     store{dir: t.TempDir(), key: public},
		installed: filepath.Join(t.TempDir(), "tidewater"),
	}
	program := []byte("#!/bin/sh\n" + script + "\n")
	running := Running{store: l.store, stop: func() {}}
	for _, err := range []error{
		os.WriteFile(l.installed, []byte("installed"), 0o600),
		running.Keep(program, minisign.Sign(private, program)),
		running.Switch("order", Digest(program)),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return l
}

func TestTheBoxGoesBackFromATrialThatDoesNotPass(t *testing.T) {
	change := func(edit func(*state)) func(launcher) {
		return func(l launcher) {
			st := l.adopt()
			edit(&st)
			l.store.save(st)
		}
	}
	for why, harm := range map[string]func(launcher){
		"not ready within":    func(launcher) {},
		"stopped during":      change(func(st *state) { st.HasBegun = true }),
		"has not signed that": func(l launcher) { os.WriteFile(l.store.pathOf(l.adopt().Trial), []byte("rot"), 0o600) },
	} {
		l := onTrial(t, "exec sleep 1000")
		harm(l)
		isOwnTurn, err := l.launch(t.Context())
		st, _ := l.store.load()
		left, _ := os.ReadDir(l.store.dir)
		if !isOwnTurn || err != nil || st.Order != "order" || !strings.Contains(st.Failure, why) || st.Trial != "" || len(left) != 1 {
			t.Errorf("want %q, and got %v, %v, %+v, with %v left", why, isOwnTurn, err, st, left)
		}
	}
}

func TestAProgramThatIsInstalledTakesThePlaceOfAnUpgrades(t *testing.T) {
	l := onTrial(t, "exit 1")
	st := l.adopt()
	l.store.save(state{Installed: st.Installed, Current: st.Trial})
	kept := l.adopt()
	os.WriteFile(l.installed, []byte("a new package"), 0o600)
	if after := l.adopt(); kept.Current != st.Trial || after != (state{}) {
		t.Errorf("it was %+v, and then %+v", kept, after)
	}
}

func TestTheBoxGoesBackFromACrashOnProbationAndFromNoOtherEnd(t *testing.T) {
	for _, c := range []struct {
		name, end             string
		isSettled, wantIsBack bool
	}{
		{name: "a crash", end: "kill -KILL $$", wantIsBack: true},
		{name: "an orderly end", end: "exit 0"},
		{name: "a crash after its probation", end: "kill -KILL $$", isSettled: true},
	} {
		// The test does the child's part while the child waits at a pipe.
		pipe := filepath.Join(t.TempDir(), "pipe")
		if err := syscall.Mkfifo(pipe, 0o600); err != nil {
			t.Fatal(err)
		}
		l := onTrial(t, "read line <"+pipe+"; "+c.end)
		l.TrialTime = time.Hour
		program := l.adopt().Trial
		go func() {
			child, _ := os.OpenFile(pipe, os.O_WRONLY, 0)
			defer child.Close()
			running := Running{store: l.store, program: program, state: l.adopt()}
			running.Pass()
			if c.isSettled {
				running.Settle()
			}
		}()
		isBack, _ := l.launch(t.Context())
		st, _ := l.store.load()
		if isBack != c.wantIsBack || (st.Current == "") != c.wantIsBack || (st.Order == "order" && st.Failure != "") != c.wantIsBack {
			t.Errorf("after %s, going back is %v, with %+v", c.name, isBack, st)
		}
	}
}

func TestTheFormerProgramIsKeptForAsLongAsTheBoxMayGoBackToIt(t *testing.T) {
	s := store{dir: t.TempDir()}
	os.WriteFile(s.pathOf("former"), nil, 0o600)
	running := Running{store: s, program: "new", state: state{Current: "former", Trial: "new", HasBegun: true}}
	for i, step := range []func() error{running.Pass, running.Settle} {
		err := step()
		_, missing := os.Stat(s.pathOf("former"))
		if want := i == 0; err != nil || running.MayGoBack() != want || (missing == nil) != want {
			t.Errorf("after step %d it is %+v: %v, %v", i, running.state, err, missing)
		}
	}
}

func TestTheBoxGoesBackFromAProgramThatHangsOnProbation(t *testing.T) {
	l := onTrial(t, "echo >&3; exec sleep 1000") // one pulse, and no more
	st := l.adopt()
	st.HasBegun = true
	running := Running{store: l.store, program: st.Trial, state: st}
	running.Pass()
	isBack, err := l.launch(t.Context())
	st, _ = l.store.load()
	if !isBack || err != nil || st.Current != "" || st.Order != "order" || !strings.Contains(st.Failure, "it hung") {
		t.Errorf("going back is %v, with %+v: %v", isBack, st, err)
	}
}

func TestSilenceIsCountedFromTheLastPulse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pulses, childsEnd := io.Pipe()
		defer pulses.Close()
		go func() {
			running := Running{pulse: childsEnd}
			for range 5 {
				time.Sleep(TrialTime / 2)
				running.Pulse()
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		isSilent := awaitSilence(ctx, pulses, TrialTime)
		if took := time.Since(began); !isSilent || took < 3*TrialTime || took > 4*TrialTime {
			t.Errorf("silence is %v after %v", isSilent, took)
		}
	})
}

func TestTheBoxGoesBackFromAProgramThatCannotStartAgainOnProbation(t *testing.T) {
	l := onTrial(t, "exit 3")
	l.TrialTime = time.Hour
	st := l.adopt()
	st.HasBegun = true
	running := Running{store: l.store, program: st.Trial, state: st}
	running.Pass()
	isBack, err := l.launch(t.Context())
	st, _ = l.store.load()
	if !isBack || err != nil || st.Current != "" || st.Order != "order" || !strings.Contains(st.Failure, "exit status 3") {
		t.Errorf("going back is %v, with %+v: %v", isBack, st, err)
	}
}
