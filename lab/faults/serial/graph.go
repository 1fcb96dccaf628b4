package serial

import (
	"fmt"
	"slices"
)

// A graph says what comes before what.
type graph map[int][]edge

type edge struct {
	from, to int
	// reason is empty for an edge that is not worth showing.
	reason string
}

func (g graph) add(from, to int, reason string) {
	g[from] = append(g[from], edge{from: from, to: to, reason: reason})
}

// cycle describes one, or gives nil if there is none.
func (g graph) cycle() (steps []string) {
	isEntered := map[int]bool{}
	isLeft := map[int]bool{}
	var path []edge
	var leadsBack func(node int) bool
	leadsBack = func(node int) bool {
		if isEntered[node] {
			return !isLeft[node]
		}
		isEntered[node] = true
		for _, e := range g[node] {
			path = append(path, e)
			if leadsBack(e.to) {
				return true
			}
			path = path[:len(path)-1]
		}
		isLeft[node] = true
		return false
	}
	for node := range g {
		if !leadsBack(node) {
			continue
		}
		start := slices.IndexFunc(path, func(e edge) bool { return e.from == path[len(path)-1].to })
		for _, e := range path[start:] {
			if e.reason != "" {
				steps = append(steps, fmt.Sprintf("%d before %d, by %s", e.from, e.to, e.reason))
			}
		}
		return steps
	}
	return nil
}
