package shard

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/bbolt"
)

const (
	// A read checks a whole span, and each takes memory. One is cut up when it has grown to twice this.
	spanBytes = 4 << 10
	// What an entry counts for beyond its own bytes, so that a span of tiny ones is as quick to check.
	entryOverheadBytes = 128
	spansPerBlock      = 512
)

type entry struct{ key, value []byte }

func (e entry) size() int { return len(e.key) + len(e.value) + entryOverheadBytes }

// A span is a range of keys, with the sum of its entries' checksums. It vouches for absent keys too.
type span struct {
	// The last span has an empty end.
	start, end string
	sum        uint64
}

func (s span) isBefore(key string) bool { return s.end != "" && key >= s.end }

// read copies the entries before it checks them, since the file's memory can change at any moment.
func (s span) read(data *bbolt.Bucket) (entries []entry, err error) {
	cursor, copies, sum := data.Cursor(), make([]byte, 0, spanBytes), uint64(0)
	keep := func(stored []byte) []byte {
		copies = append(copies, stored...)
		return copies[len(copies)-len(stored):]
	}
	for key, value := cursor.Seek([]byte(s.start)); key != nil && !s.isBefore(string(key)); key, value = cursor.Next() {
		found := entry{keep(key), keep(value)}
		entries, sum = append(entries, found), sum+entryChecksum(found.key, found.value)
	}
	if sum != s.sum {
		return nil, fmt.Errorf("%w (its data has changed since it was written)", errDamaged)
	}
	return entries, nil
}

// A cutter makes the spans of one range from its entries, which come in order.
type cutter struct {
	spans []span
	size  int
}

func newCutter(start, end string) *cutter { return &cutter{spans: []span{{start: start, end: end}}} }

func (c *cutter) add(e entry, limit int) {
	if last := &c.spans[len(c.spans)-1]; c.size > 0 && c.size+e.size() > limit {
		next := span{start: string(e.key), end: last.end}
		last.end = next.start
		c.spans, c.size = append(c.spans, next), 0
	}
	c.spans[len(c.spans)-1].sum += entryChecksum(e.key, e.value)
	c.size += e.size()
}

// holding returns what takes the span's place once it has these entries, which is nothing if there are none.
func (s span) holding(entries []entry) []span {
	if len(entries) == 0 {
		return nil
	}
	size, limit := 0, 2*spanBytes
	for _, e := range entries {
		size += e.size()
	}
	if size > limit {
		limit = spanBytes
	}
	cut := newCutter(s.start, s.end)
	for _, e := range entries {
		cut.add(e, limit)
	}
	return cut.spans
}

func sumOf(spans []span) (sum uint64) {
	for _, s := range spans {
		sum += s.sum
	}
	return sum
}

// An index has a span for every possible key, in order. It is in blocks, so that an insertion moves few.
type index [][]span

func newIndex(spans []span) (blocks index) {
	for block := range slices.Chunk(spans, spansPerBlock) {
		blocks = append(blocks, slices.Clone(block))
	}
	return blocks
}

func (x index) locate(key string) (block, place int) {
	block = sort.Search(len(x), func(i int) bool { return x[i][0].start > key }) - 1
	return block, sort.Search(len(x[block]), func(i int) bool { return x[block][i].start > key }) - 1
}

func (x index) spanOf(key string) span {
	block, place := x.locate(key)
	return x[block][place]
}

// replace puts spans in the place of the one that starts there. With none, its range goes to the span before it.
func (x index) replace(start string, spans []span) index {
	block, place := x.locate(start)
	if end := x[block][place].end; len(spans) == 0 {
		switch {
		case place > 0:
			x[block][place-1].end = end
		case block > 0:
			x[block-1][len(x[block-1])-1].end = end
		default:
			spans = []span{{end: end}}
		}
	}
	x[block] = slices.Replace(x[block], place, place+1, spans...)
	if len(x[block]) == 0 || len(x[block]) >= 2*spansPerBlock {
		return slices.Replace(x, block, block+1, newIndex(x[block])...)
	}
	return x
}
