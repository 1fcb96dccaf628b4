package launch

import "testing"

func TestAProbationGoesOnAfterTheTrialThatBrokeItOffHasFailed(t *testing.T) {
	l := onTrial(t, "exit 2")
	st := l.adopt()
	crashing := st.Trial
	st.HasBegun = true
	running := Running{store: l.store, program: crashing, state: st, stop: func() {}}
	if err := running.Pass(); err != nil {
		t.Fatal(err)
	}
	if err := running.Switch("undo", Digest([]byte("a program that has gone"))); err != nil {
		t.Fatal(err)
	}
	isBack, _ := l.launch(t.Context()) // it would replace this process, if it took the crashing program for a proven one
	if st, _ := l.store.load(); !isBack || st.Current != "" {
		t.Errorf("going back is %v, with %+v", isBack, st)
	}
}
