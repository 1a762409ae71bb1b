package shard

import (
	"bytes"
	"cmp"
)

// MaxKeyBytes limits a key in a [Store]. A Prepare that reads or writes a longer one is turned into a no.
// Commit and Abort cannot refuse, so Prepare should read any key of theirs that a payload could make too long.
const MaxKeyBytes = 16 << 10

// userPrefix sets a shard's own keys apart from the ledger's.
const userPrefix = "u"

// A Backend is storage with atomic batches, such as a [Disk]. Implement it to keep a shard in a database of your own.
//
// It must have one writer: while a process has it open, even a paused one, no other may open it.
// Reads may come from any goroutine.
type Backend interface {
	// Get returns nil if and only if the key is absent. The caller keeps the value.
	Get(key string) ([]byte, error)
	// Scan visits every key that starts with the prefix, until visit fails. The caller keeps the values.
	Scan(prefix string, visit func(key string, value []byte) error) error
	// Write makes all of the changes or none, and returns once they would survive a crash. A nil value deletes its key.
	Write(changes map[string][]byte) error
}

// A Store is a shard's view of its data during one call. It sees that call's writes, and those of every earlier one.
type Store struct {
	backend Backend
	unsaved map[string][]byte // by earlier calls
	written map[string][]byte // by this one
	err     error
	// The call has read or written one.
	hasOverlongKey bool
}

// Get returns a key's value, or nil if it has none.
// If the backend fails, the server stops when the call returns, and nothing that the call did has any effect.
func (s *Store) Get(key string) []byte {
	key = s.stored(key)
	if value, ok := s.written[key]; ok {
		return bytes.Clone(value)
	}
	if value, ok := s.unsaved[key]; ok {
		return bytes.Clone(value)
	}
	value, err := s.backend.Get(key)
	s.err = cmp.Or(s.err, err)
	return value
}

// Put sets a key to a copy of the value.
func (s *Store) Put(key string, value []byte) { s.written[s.stored(key)] = append([]byte{}, value...) }

// Delete removes a key, if it is there.
func (s *Store) Delete(key string) { s.written[s.stored(key)] = nil }

func (s *Store) stored(key string) string {
	s.hasOverlongKey = s.hasOverlongKey || len(key) > MaxKeyBytes
	return userPrefix + key
}
