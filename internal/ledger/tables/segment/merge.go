package segment

import "bytes"

// Merge makes one segment of some segments, the oldest first, and of newer rows still. It keeps a deletion only
// if that hides a row in the segments below. A page among whose keys no other falls is kept, and not read.
func (d *Disk) Merge(below, segments []*Segment, newest Rows) (*Segment, error) {
	w := d.NewWriter()
	layers := d.stack(segments, newest)
	for top := layers.Top(); top != nil && w.err == nil; top = layers.Top() {
		if c, ok := top.(*cursor); ok && layers.leaveAlone(c) {
			w.endPage()
			w.segment.add(c.pages[0])
			c.skipPage()
			continue
		}
		if value := top.Value(); value != nil || d.Get(below, top.Key()) != nil {
			w.Add(top.Key(), value)
		}
		layers.Pass(top)
	}
	return w.Finish()
}

// Rewrite is a Merge of everything, which keeps no page as it is. So the result depends on the rows alone, and not on how they came.
func (d *Disk) Rewrite(segments []*Segment, newest Rows) (*Segment, error) {
	w := d.NewWriter()
	layers := d.stack(segments, newest)
	for top := layers.Top(); top != nil && w.err == nil; top = layers.Top() {
		if value := top.Value(); value != nil {
			w.Add(top.Key(), value)
		}
		layers.Pass(top)
	}
	return w.Finish()
}

// RewritesAtMost reports whether a Merge of some segments and rows would keep all but so many bytes of the oldest.
func (d *Disk) RewritesAtMost(limit int64, segments []*Segment, newest Rows) bool {
	pages := segments[0].pages
	newer := d.stack(segments[1:], newest)
	for top := newer.Top(); top != nil && len(pages) > 0 && limit >= 0; top = newer.Top() {
		switch key := top.Key(); {
		case bytes.Compare(key, pages[0].First) < 0:
			advance(top, pages[0].First)
		case bytes.Compare(key, pages[0].Last) <= 0:
			limit -= int64(pages[0].size())
			pages = pages[1:]
		default:
			pages = pages[1:]
		}
	}
	return limit >= 0
}

// advance moves rows toward a key, by a whole page if that ends before it.
func advance(rows Rows, toward []byte) {
	if c, ok := rows.(*cursor); ok && bytes.Compare(c.pages[0].Last, toward) < 0 {
		c.skipPage()
	} else {
		rows.Next()
	}
}

func (d *Disk) stack(segments []*Segment, newest Rows) (layers Layers) {
	for _, s := range segments {
		layers = append(layers, d.Seek(s, nil))
	}
	return append(layers, newest)
}

// leaveAlone reports whether one of the layers is at the start of a page that a merge can keep. A small one is joined to its neighbours instead.
func (layers Layers) leaveAlone(c *cursor) bool {
	if c.block != nil || c.pages[0].size() < leastPageBytes {
		return false
	}
	for _, other := range layers {
		if key := other.Key(); other != c && key != nil && bytes.Compare(key, c.pages[0].Last) <= 0 {
			return false
		}
	}
	return true
}
