package pack

import "harborline.example/tidewater/internal/object"

// Wipe writes zeros over so many bytes of deleted values, at most, whose blocks no other has taken. What
// a publisher has erased could otherwise be read from the file for ever.
func (p *Pack) Wipe(bytes int) error {
	var zeros []byte
	for group := range p.space.withRemains.all() {
		remains := &p.space.remains[group]
		for i := 0; i < groupBlocks; i++ {
			first := group*groupBlocks + i
			blocks := 0
			for blocks < maxExtentBlocks && i+blocks < groupBlocks && remains.has(i+blocks) && first+blocks < p.space.end {
				blocks++
			}
			if blocks == 0 {
				continue
			}
			if bytes <= 0 {
				return nil
			}
			if zeros == nil {
				zeros = make([]byte, object.ChunkBytes)
			}
			err := p.open()
			if err == nil {
				err = p.writeBlocks(zeros[:blocks*blockBytes], dataOffset(first))
			}
			p.space.noteRemains(run{first: uint32(first), blocks: uint16(blocks)}, false) // or one bad block would stop the rest
			if err != nil {
				return err
			}
			bytes -= blocks * blockBytes
		}
		*remains = blockSet{}
		p.space.withRemains.set(group, false)
	}
	return nil
}

// A blockSet has a bit for each block of a group.
type blockSet [groupBlocks / 64]uint64

func (s *blockSet) has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }

// noteGapsAsRemains has Wipe clear every free block. The file does not say which of them an earlier run had yet to clear.
func (s *space) noteGapsAsRemains() {
	for group := range s.groups {
		for first, blocks := range s.gaps(group) {
			s.noteRemains(run{first: uint32(first), blocks: uint16(blocks)}, true)
		}
	}
}

// noteRemains says whether a run has the bytes of a deleted value.
func (s *space) noteRemains(r run, areThere bool) {
	group := int(r.first / groupBlocks)
	for len(s.remains) <= group {
		s.remains = append(s.remains, blockSet{})
	}
	remains := &s.remains[group]
	for block := int(r.first); block < r.end(); block++ {
		i := block % groupBlocks
		remains[i/64] &^= 1 << (i % 64)
		if areThere {
			remains[i/64] |= 1 << (i % 64)
		}
	}
	s.withRemains.set(group, *remains != blockSet{})
}
