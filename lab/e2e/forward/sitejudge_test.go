package forward

import (
	"fmt"
	"net/http"
	"slices"
)

// judge gives each answer the earliest step that explains it, and is no earlier than those of the answers that it follows.
func (s *site) judge(c *client) error {
	steps := make([]int, len(c.seen))
	keys := make([]string, len(c.seen))
	for i, answer := range c.seen {
		possible := s.stepsThatExplain(answer)
		if len(possible) == 0 {
			return fmt.Errorf("no step explains %v", answer)
		}
		possible = slices.DeleteFunc(possible, func(step int) bool { return s.deniesAcknowledged(answer, step) })
		if len(possible) == 0 {
			return fmt.Errorf("an acknowledged name is denied by %v", answer)
		}
		for j, earlier := range c.seen[:i] {
			if !answer.follows(earlier) {
				continue
			}
			least := s.releaseShown(earlier, keys[j])
			if earlier.target == answer.target {
				least = steps[j]
			}
			possible = slices.DeleteFunc(possible, func(step int) bool { return step < least })
			if len(possible) == 0 || s.isOlderFile(answer, possible[0], earlier, keys[j]) {
				return fmt.Errorf("it went back from step %d or later: %v%v", least, earlier, answer)
			}
		}
		steps[i] = possible[0]
		keys[i] = s.states[steps[i]].lead(answer.target).key
	}
	return nil
}

// stepOf gives the step that made a version.
func (s *site) stepOf(version uint64) int {
	return slices.IndexFunc(s.states, func(st *state) bool { return st.version >= version })
}

// releaseShown is the step of the release to which an answer's file belongs, or 0.
func (s *site) releaseShown(answer *sighting, key string) int {
	f := s.states[s.stepOf(answer.Version())].files[key]
	if !f.isReleased {
		return 0
	}
	return f.step
}

// isOlderFile catches a stale answer that has the right file for its step, in a version below one that was seen.
func (s *site) isOlderFile(answer *sighting, step int, earlier *sighting, key string) bool {
	return key != "" && answer.isStale() && answer.Version() < earlier.Version() && s.states[step].lead(answer.target).key == key
}

func (s *site) stepsThatExplain(answer *sighting) (steps []int) {
	first := s.stepOf(answer.Version())
	for step := first; step >= 0 && step < len(s.states) && s.states[step].began.Before(answer.came); step++ {
		if s.states[step].explains(answer, s.states[first]) {
			steps = append(steps, step)
		}
	}
	return steps
}

// explains reports whether a box in this state may give an answer. written is the state that the answer's version began.
func (st *state) explains(answer *sighting, written *state) bool {
	want := st.lead(answer.target)
	body := string(answer.Body)
	switch {
	case want.key != "":
		isExact := answer.Status == http.StatusOK && written.files[want.key].says == body
		return isExact && (st.files[want.key] == written.files[want.key] || answer.isStale())
	case want.location != "":
		return answer.Status == want.status && answer.Header.Get("Location") == want.location
	case answer.method == http.MethodPost:
		return answer.Status == http.StatusMethodNotAllowed
	}
	return answer.isDenial()
}

// deniesAcknowledged reports whether an answer from a step says that a name was never published, though it had been.
// A fallback or a service may stand in for one, if it is marked stale. An answer that shows a deletion is only an old version.
func (s *site) deniesAcknowledged(answer *sighting, step int) bool {
	if !answer.isDenial() && answer.isStale() {
		return false
	}
	then := s.states[step]
	now := then
	for _, st := range s.states[step:] {
		if !st.acknowledged.IsZero() && st.acknowledged.Before(answer.sent) {
			now = st
		}
	}
	absent := then.lead(answer.target).absent
	wasDeleted := func(key string) bool { return then.files[key].step != 0 }
	exists := func(key string) bool { return now.files[key].says != "" }
	showsDeletion := slices.ContainsFunc(absent, wasDeleted) && answer.Version() != 0
	return !showsDeletion && slices.ContainsFunc(absent, exists)
}
