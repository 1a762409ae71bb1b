package shard

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

var bucket = []byte("gavel")

// A Disk is a [Backend] in one bbolt file, which it locks while it is open.
type Disk struct{ db *bbolt.DB }

// OpenDisk opens the file, and creates it if need be. It reads all the data, and fails if that is damaged.
func OpenDisk(path string) (*Disk, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("gavel: %s is in use; stop the process that has it open", path)
	} else if err != nil {
		return nil, fmt.Errorf("gavel: opening %s: %w", path, err)
	}
	// This also syncs whatever a killed process had written and not yet synced, before any answer can rest on it.
	err = db.Update(func(tx *bbolt.Tx) error {
		if err := verifyPages(tx); err != nil {
			return err
		}
		data, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		return verify(data)
	})
	if err = errors.Join(err, syncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(fmt.Errorf("gavel: opening %s: %w", path, err), db.Close())
	}
	return &Disk{db}, nil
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

// Get implements [Backend].
func (d *Disk) Get(key string) (value []byte, err error) {
	err = d.db.View(func(tx *bbolt.Tx) error {
		value = bytes.Clone(tx.Bucket(bucket).Get([]byte(key)))
		return nil
	})
	return value, err
}

// Scan implements [Backend], in the order of the keys. The visitor must not use the disk, and can hold up writes.
func (d *Disk) Scan(prefix string, visit func(key string, value []byte) error) error {
	return d.db.View(func(tx *bbolt.Tx) error {
		start, cursor := []byte(prefix), tx.Bucket(bucket).Cursor()
		for key, value := cursor.Seek(start); key != nil && bytes.HasPrefix(key, start); key, value = cursor.Next() {
			if err := visit(string(key), bytes.Clone(value)); err != nil {
				return err
			}
		}
		return nil
	})
}

// Write implements [Backend].
func (d *Disk) Write(changes map[string][]byte) error {
	return d.db.Update(func(tx *bbolt.Tx) (err error) {
		data := tx.Bucket(bucket)
		sum, _ := savedChecksum(tx)
		// bbolt is much faster with keys in order.
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			sum += entryChecksum([]byte(key), changes[key]) - entryChecksum([]byte(key), data.Get([]byte(key)))
			if value := changes[key]; value == nil {
				err = data.Delete([]byte(key))
			} else {
				err = data.Put([]byte(key), value)
			}
			if err != nil {
				return err
			}
		}
		return saveChecksum(tx, sum)
	})
}
