package shard

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
)

func reopenAndWrite(t *testing.T, path string, batches ...map[string][]byte) {
	t.Helper()
	disk, err := OpenDisk(path)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	for _, changes := range batches {
		if err := disk.Write(changes); err != nil {
			t.Fatal(err)
		}
	}
}

func TestADamagedKeyOrValueIsRefusedAtEveryStart(t *testing.T) {
	for sound, damaged := range map[string]string{"seat-14C": "seat-14B", "alice": "alicd"} {
		path := filepath.Join(t.TempDir(), "db")
		reopenAndWrite(t, path,
			map[string][]byte{"seat-14C": []byte("bob"), "gone": {1}, "empty": {}, "filled": {}},
			map[string][]byte{"seat-14C": []byte("alice"), "gone": nil, "never": nil, "filled": {1}})
		reopenAndWrite(t, path)

		file, err := os.ReadFile(path)
		if err = errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(file, []byte(sound), []byte(damaged)), 0o600)); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if _, err := OpenDisk(path); !errors.Is(err, errDamaged) {
				t.Fatalf("with %s: got %v", damaged, err)
			}
		}
	}
}

func TestAFileThatAnOlderSDKHasWrittenOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	for _, key := range []string{"before the upgrade", "after a rollback"} {
		db, err := bbolt.Open(path, 0o600, nil)
		if err != nil {
			t.Fatal(err)
		}
		err = db.Update(func(tx *bbolt.Tx) error {
			data, _ := tx.CreateBucketIfNotExists(bucket)
			return data.Put([]byte(key), []byte{1})
		})
		if err = errors.Join(err, db.Close()); err != nil {
			t.Fatal(err)
		}
		reopenAndWrite(t, path, map[string][]byte{key: {2}})
		reopenAndWrite(t, path)
	}
}

func TestDamageToTheStampDoesNotTurnTheChecksumOff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	reopenAndWrite(t, path, map[string][]byte{"seat-14C": []byte("alice")})
	file, err := os.ReadFile(path)
	file = bytes.ReplaceAll(file, []byte("seat-14C"), []byte("seat-14B"))
	file = bytes.ReplaceAll(file, []byte("saved-by\x00"), []byte("saved-by\x01"))
	if err = errors.Join(err, os.WriteFile(path, file, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenDisk(path); !errors.Is(err, errDamaged) {
		t.Fatalf("got %v", err)
	}
}
