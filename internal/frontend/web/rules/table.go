package rules

import (
	"fmt"
	"iter"
)

// A table is a file's rules, each of which does something of type T.
type table[T any] struct {
	rules []rule[T]
	// exact and patterns are indexes of rules, in order.
	exact    map[string][]int
	patterns []int
}

type rule[T any] struct {
	line   line
	path   pattern
	action T
}

func (t *table[T]) add(r rule[T]) error {
	switch {
	case len(r.path.wildcards) == 0:
		if t.exact == nil {
			t.exact = map[string][]int{}
		}
		t.exact[r.path.start] = append(t.exact[r.path.start], len(t.rules))
	case len(t.patterns) == maxPatterns:
		return fmt.Errorf("at most %d paths may have a * or a placeholder", maxPatterns)
	default:
		t.patterns = append(t.patterns, len(t.rules))
	}
	t.rules = append(t.rules, r)
	return nil
}

// matching yields the rules that a request matches, in the file's order.
func (t *table[T]) matching(host, path string) iter.Seq[*rule[T]] {
	return func(yield func(*rule[T]) bool) {
		exact := t.exact[path]
		patterns := t.patterns
		for len(exact) > 0 || len(patterns) > 0 {
			var r *rule[T]
			if len(patterns) == 0 || len(exact) > 0 && exact[0] < patterns[0] {
				r = &t.rules[exact[0]]
				exact = exact[1:]
			} else {
				r = &t.rules[patterns[0]]
				patterns = patterns[1:]
			}
			if r.path.matchPath(path, nil) && r.path.matchHost(host, nil) && !yield(r) {
				return
			}
		}
	}
}
