package pack

import (
	"iter"
	"math/bits"
	"slices"
)

// Gaps are told apart by length up to longestGap blocks. Any that is longer counts as that long.
const longestGap = 2 * maxExtentBlocks

// space is the map of a pack's data blocks: which are in use, and where the gaps are. It touches no disk.
type space struct {
	// end is how many blocks there are to give out. While a pack shrinks, some extents lie beyond it.
	end int
	// groups has each group's extents, in order.
	groups [][]extent
	// withGap has, for each length, the groups that have such a gap.
	withGap [longestGap + 1]groupSet
	// changed has the groups whose tables are to be written.
	changed groupSet
	// remains has, by group, the free blocks that Wipe has yet to clear.
	remains     []blockSet
	withRemains groupSet
}

// gaps yields the first block and the length of each gap in a group.
func (s *space) gaps(group int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		from := group * groupBlocks
		end := min(from+groupBlocks, s.end)
		for _, e := range s.groups[group] {
			to := min(int(e.first), end)
			if to > from && !yield(from, to-from) {
				return
			}
			from = e.end()
		}
		if end > from {
			yield(from, end-from)
		}
	}
}

// survey brings withGap up to date for a group.
func (s *space) survey(group int) {
	var found [longestGap + 1]bool
	for _, blocks := range s.gaps(group) {
		found[min(blocks, longestGap)] = true
	}
	for blocks, has := range found {
		s.withGap[blocks].set(group, has)
	}
}

// setEnd changes how many blocks there are to give out.
func (s *space) setEnd(end int) {
	from := min(s.end, end)
	to := max(s.end, end)
	s.end = end
	for len(s.groups) < groupsOf(end) {
		s.changed.set(len(s.groups), true)
		s.groups = append(s.groups, nil)
	}
	for group := from / groupBlocks; group < groupsOf(to); group++ {
		s.survey(group)
	}
}

// find picks free blocks for an extent: the tightest gap that fits, or else new blocks below limit, or else the
// longest gap, which is then too short. It gives none only if none is free.
func (s *space) find(want, limit int) (first, blocks int) {
	for {
		for length := want; length <= longestGap; length++ {
			if first, ok := s.firstGap(length); ok {
				return first, want
			}
		}
		if s.end >= limit {
			break
		}
		s.setEnd(min(s.end+want, limit))
	}
	for length := want - 1; length > 0; length-- {
		if first, ok := s.firstGap(length); ok {
			return first, length
		}
	}
	return 0, 0
}

func (s *space) firstGap(length int) (first int, ok bool) {
	for group := range s.withGap[length].all() {
		for first, blocks := range s.gaps(group) {
			if min(blocks, longestGap) == length {
				return first, true
			}
		}
	}
	return 0, false
}

// indexOf is where the extent that begins at a block is, or would go.
func (s *space) indexOf(first uint32) (group, index int) {
	group = int(first / groupBlocks)
	index, _ = slices.BinarySearchFunc(s.groups[group], first, func(e extent, first uint32) int { return int(e.first) - int(first) })
	return group, index
}

// add enters an extent whose blocks are free.
func (s *space) add(e extent) {
	group, index := s.indexOf(e.first)
	s.groups[group] = slices.Insert(s.groups[group], index, e)
	s.noteRemains(e.run, false)
	s.changed.set(group, true)
	s.survey(group)
}

// remove frees the run of an extent that was added.
func (s *space) remove(r run) {
	group, index := s.indexOf(r.first)
	s.groups[group] = slices.Delete(s.groups[group], index, index+1)
	s.noteRemains(r, true)
	s.changed.set(group, true)
	s.survey(group)
}

// beyondEnd lists the extents that reach beyond the end.
func (s *space) beyondEnd() (extents []extent) {
	for _, group := range s.groups[s.end/groupBlocks:] {
		for _, e := range group {
			if e.end() > s.end {
				extents = append(extents, e)
			}
		}
	}
	return extents
}

// trim forgets the groups beyond the end, which must be empty.
func (s *space) trim() {
	for group := groupsOf(s.end); group < len(s.groups); group++ {
		s.changed.set(group, false)
	}
	s.groups = slices.Delete(s.groups, groupsOf(s.end), len(s.groups))
}

// A groupSet has a bit for each group.
type groupSet struct {
	words []uint64
	count int
}

func (s *groupSet) set(group int, isIn bool) {
	word := group / 64
	bit := uint64(1) << (group % 64)
	for len(s.words) <= word {
		s.words = append(s.words, 0)
	}
	s.count -= bits.OnesCount64(s.words[word] & bit)
	s.words[word] &^= bit
	if isIn {
		s.words[word] |= bit
		s.count++
	}
}

// all yields the members in order. One that has been yielded may be taken out meanwhile.
func (s *groupSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, left := 0, s.count; left > 0; i++ {
			for word := s.words[i]; word != 0; word &= word - 1 {
				left--
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
