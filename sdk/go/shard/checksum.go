package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"

	"go.etcd.io/bbolt"
)

// bbolt has no checksums on data. So a bucket of its own holds the sum of every entry's CRC, which each write adjusts.
// A checksum beside each value would not do: a damaged key is simply not found.
var (
	checksumBucket = []byte("gavel-checksum")
	sumKey         = []byte("sum")
	// The bbolt transaction that saved the sum. If another has followed, an older SDK has had the file.
	savedByKey = []byte("saved-by")
	// The checksum of those two, or damage to them would pass for the work of an older SDK.
	sealKey = []byte("seal")

	crcTable   = crc64.MakeTable(crc64.ECMA)
	errDamaged = errors.New("the shard's file is damaged; put back a sound copy, or move it away and see AcceptDataLoss")
)

// entryChecksum is zero for a nil value, which is an absent entry.
func entryChecksum(key, value []byte) uint64 {
	if value == nil {
		return 0
	}
	return crc64.Update(crc64.Update(uint64(len(key)), crcTable, key), crcTable, value)
}

// savedChecksum takes a writable transaction. It reports whether the sum is that of the transaction before.
func savedChecksum(tx *bbolt.Tx) (sum uint64, isCurrent bool) {
	saved := tx.Bucket(checksumBucket)
	if saved == nil || len(saved.Get(sumKey)) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(saved.Get(sumKey)), bytes.Equal(saved.Get(savedByKey), bigEndian(uint64(tx.ID()-1)))
}

func saveChecksum(tx *bbolt.Tx, sum uint64) error {
	saved, err := tx.CreateBucketIfNotExists(checksumBucket)
	if err != nil {
		return err
	}
	encoded, savedBy := bigEndian(sum), bigEndian(uint64(tx.ID()))
	seal := bigEndian(entryChecksum(savedBy, encoded))
	return errors.Join(saved.Put(sumKey, encoded), saved.Put(savedByKey, savedBy), saved.Put(sealKey, seal))
}

// hasBrokenSeal is also true of a sound file that an SDK with checksums but no seals wrote last.
func hasBrokenSeal(tx *bbolt.Tx) bool {
	saved := tx.Bucket(checksumBucket)
	if saved == nil || saved.Get(sealKey) == nil {
		return false
	}
	return !bytes.Equal(saved.Get(sealKey), bigEndian(entryChecksum(saved.Get(savedByKey), saved.Get(sumKey))))
}

// verifyPages must precede any write: a damaged list of free pages would have that overwrite a page in use.
func verifyPages(tx *bbolt.Tx) (first error) {
	// The check uses the transaction until its channel is closed.
	for err := range tx.Check() {
		if first == nil {
			first = fmt.Errorf("%w (%w)", errDamaged, err)
		}
	}
	return first
}

// verify reads all the data, and returns its spans. A file that an older SDK wrote last is taken as it is.
func verify(data *bbolt.Bucket) ([]span, error) {
	cut := newCutter("", "")
	err := data.ForEach(func(key, _ []byte) error {
		// By key, since a damaged branch page can hide an entry that a scan still finds.
		cut.add(entry{key, data.Get(key)}, spanBytes)
		return nil
	})
	if err != nil {
		return nil, err
	}
	sum := sumOf(cut.spans)
	if saved, isCurrent := savedChecksum(data.Tx()); saved != sum && (isCurrent || hasBrokenSeal(data.Tx())) {
		return nil, fmt.Errorf("%w (its data does not match its checksum)", errDamaged)
	}
	return cut.spans, saveChecksum(data.Tx(), sum)
}

func bigEndian(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
