package shard

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

var bucket = []byte("gavel")

// A Disk is a [Backend] in one bbolt file, which it locks while it is open.
// Every read is checked against checksums in memory, and fails if the file has been damaged.
type Disk struct {
	db *bbolt.DB

	// Held through a write, in which the file is ahead of the index for a moment.
	writing sync.Mutex
	sum     uint64
	// A commit has failed, and may have left the file ahead of the index.
	isInDoubt bool

	// Never held during I/O. For readers, a write happens when it changes these.
	mutex sync.Mutex
	index index
	scans map[*scan]struct{}
}

// A scan holds no transaction while its visitor runs, since a write that grows the file would wait for that, and every
// read behind the write. Writes leave it what they replace, so that it still sees the data of one moment.
type scan struct {
	prefix, next string
	// In order. A key that was absent has a nil value.
	replaced []entry
}

// OpenDisk opens the file, and creates it if need be. It reads all the data, and fails if that is damaged.
func OpenDisk(path string) (*Disk, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("gavel: %s is in use; stop the process that has it open", path)
	} else if err != nil {
		return nil, fmt.Errorf("gavel: opening %s: %w", path, err)
	}
	d := &Disk{db: db, scans: map[*scan]struct{}{}}
	if err = errors.Join(d.load(), syncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("gavel: opening %s: %w", path, err), db.Close())
	}
	return d, nil
}

// load builds the index. It also syncs whatever had been written and not yet synced, before any answer can rest on it.
func (d *Disk) load() error {
	var spans []span
	err := d.db.Update(func(tx *bbolt.Tx) error {
		if err := verifyPages(tx); err != nil {
			return err
		}
		data, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		spans, err = verify(data)
		return err
	})
	if err != nil {
		return err
	}
	d.sum, d.isInDoubt = sumOf(spans), false
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.index = newIndex(spans)
	return nil
}

func (d *Disk) loadIfInDoubt() error {
	if !d.isInDoubt {
		return nil
	}
	return d.load()
}

// syncDirectory makes a new file survive a power cut, which bbolt leaves to its caller.
func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Close releases the file.
func (d *Disk) Close() error { return d.db.Close() }

// read returns the span that a key is in, and its entries.
func (d *Disk) read(key string) (s span, entries []entry, err error) {
	try := func() error {
		d.mutex.Lock()
		s = d.index.spanOf(key)
		d.mutex.Unlock()
		return d.db.View(func(tx *bbolt.Tx) (err error) {
			entries, err = s.read(tx.Bucket(bucket))
			return err
		})
	}
	if err = try(); errors.Is(err, errDamaged) {
		// Or a write has just changed it.
		d.writing.Lock()
		defer d.writing.Unlock()
		if err = d.loadIfInDoubt(); err == nil {
			err = try()
		}
	}
	return s, entries, err
}

// Get implements [Backend].
func (d *Disk) Get(key string) ([]byte, error) {
	_, entries, err := d.read(key)
	return bytes.Clone(valueOf(entries, key)), err
}

// Scan implements [Backend], in the order of the keys. It sees the data as it was when it began.
// The visitor may use the disk, and holds up no write.
func (d *Disk) Scan(prefix string, visit func(key string, value []byte) error) error {
	progress := &scan{prefix: prefix, next: prefix}
	d.mutex.Lock()
	d.scans[progress] = struct{}{}
	d.mutex.Unlock()
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.scans, progress)
	}()
	for {
		from := progress.next
		s, entries, err := d.read(from)
		if err != nil {
			return err
		}
		var replaced []entry
		d.mutex.Lock()
		replaced, progress.replaced = cutAfter(s, progress.replaced)
		progress.next = s.end
		d.mutex.Unlock()
		for _, e := range merge(entries, replaced) {
			if key := string(e.key); e.value != nil && key >= from && strings.HasPrefix(key, prefix) {
				if err := visit(key, bytes.Clone(e.value)); err != nil {
					return err
				}
			}
		}
		if s.end == "" || !strings.HasPrefix(s.end, prefix) {
			return nil
		}
	}
}

// Write implements [Backend].
func (d *Disk) Write(changes map[string][]byte) error {
	sorted := make([]entry, 0, len(changes))
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		sorted = append(sorted, entry{[]byte(key), changes[key]})
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	if err := d.loadIfInDoubt(); err != nil {
		return err
	}
	w := write{sum: d.sum}
	err := d.db.Update(func(tx *bbolt.Tx) error {
		for rest := sorted; len(rest) > 0; {
			var within []entry
			s := d.index.spanOf(string(rest[0].key))
			within, rest = cutAfter(s, rest)
			if err := w.change(tx.Bucket(bucket), s, within); err != nil {
				return err
			}
		}
		d.isInDoubt = true
		return saveChecksum(tx, w.sum)
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for progress := range d.scans {
		progress.keep(w.replaced)
	}
	if err != nil {
		return err
	}
	d.sum, d.isInDoubt = w.sum, false
	for _, changed := range w.spans {
		d.index = d.index.replace(changed.start, changed.successors)
	}
	return nil
}

// A write gathers what readers must be told once it is durable, in the order of the keys.
type write struct {
	sum      uint64
	spans    []changedSpan
	replaced []entry
}

type changedSpan struct {
	start      string
	successors []span
}

func (w *write) change(data *bbolt.Bucket, s span, changes []entry) error {
	before, err := s.read(data)
	if err != nil {
		return err
	}
	for _, change := range changes {
		w.replaced = append(w.replaced, entry{change.key, valueOf(before, string(change.key))})
		if change.value == nil {
			err = data.Delete(change.key)
		} else {
			err = data.Put(change.key, change.value)
		}
		if err != nil {
			return fmt.Errorf("a key of %d bytes that starts with %.40q: %w", len(change.key), change.key, err)
		}
	}
	successors := s.holding(slices.DeleteFunc(merge(before, changes), func(e entry) bool { return e.value == nil }))
	w.spans = append(w.spans, changedSpan{s.start, successors})
	w.sum += sumOf(successors) - s.sum
	return nil
}

// keep remembers the oldest value of each key that it has yet to reach.
func (s *scan) keep(replaced []entry) {
	var ahead []entry
	for _, e := range replaced {
		if key := string(e.key); key >= s.next && strings.HasPrefix(key, s.prefix) {
			ahead = append(ahead, entry{e.key, bytes.Clone(e.value)})
		}
	}
	s.replaced = merge(ahead, s.replaced)
}

// The rest works on entries that are in the order of their keys.

func valueOf(entries []entry, key string) []byte {
	place := sort.Search(len(entries), func(i int) bool { return string(entries[i].key) >= key })
	if place < len(entries) && string(entries[place].key) == key {
		return entries[place].value
	}
	return nil
}

func cutAfter(s span, entries []entry) (within, after []entry) {
	count := sort.Search(len(entries), func(i int) bool { return s.isBefore(string(entries[i].key)) })
	return entries[:count], entries[count:]
}

// merge takes a key that is in both from the second.
func merge(under, over []entry) []entry {
	if len(under) == 0 {
		return over
	}
	merged := make([]entry, 0, len(under)+len(over))
	for _, e := range under {
		place, isInBoth := slices.BinarySearchFunc(over, e.key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
		merged, over = append(merged, over[:place]...), over[place:]
		if !isInBoth {
			merged = append(merged, e)
		}
	}
	return append(merged, over...)
}
