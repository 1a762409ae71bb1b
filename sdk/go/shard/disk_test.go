package shard

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func unsyncedDisk(t testing.TB) (*Disk, string) {
	path := filepath.Join(t.TempDir(), "db")
	disk, err := OpenDisk(path)
	if err != nil {
		t.Fatal(err)
	}
	disk.db.NoSync = true
	t.Cleanup(func() { disk.Close() })
	return disk, path
}

func TestDamageWhileTheFileIsOpenFailsEveryUseOfIt(t *testing.T) {
	for sound, damaged := range map[string]string{"seat-14C": "teat-14C", "alice": "alicd"} {
		disk, path := unsyncedDisk(t)
		if err := disk.Write(map[string][]byte{"seat-14C": []byte("alice")}); err != nil {
			t.Fatal(err)
		}
		contents, _ := os.ReadFile(path)
		file, _ := os.OpenFile(path, os.O_WRONLY, 0)
		_, err := file.Write(bytes.ReplaceAll(contents, []byte(sound), []byte(damaged)))
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		_, read := disk.Get("seat-14C")
		scanned := disk.Scan("seat", func(string, []byte) error { return nil })
		for _, err := range []error{read, scanned, disk.Write(map[string][]byte{"seat-14C": {1}})} {
			if !errors.Is(err, errDamaged) {
				t.Errorf("with %s: got %v", damaged, err)
			}
		}
	}
}

func TestAScanSeesOneMomentWhileItsVisitorReadsAndWrites(t *testing.T) {
	disk, path := unsyncedDisk(t)
	random, model := rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	change := func(count int, deleted float64) {
		changes := map[string][]byte{}
		for range count {
			key := fmt.Sprint(random.IntN(5000))
			if random.Float64() < deleted {
				changes[key] = nil
				delete(model, key)
			} else {
				changes[key] = bytes.Repeat([]byte{byte(random.Int())}, []int{0, 10, 500, 9000}[random.IntN(4)])
				model[key] = changes[key]
			}
		}
		if err := disk.Write(changes); err != nil {
			t.Fatal(err)
		}
	}
	for round, deleted := range []float64{0, 0.5, 0.99, 1, 0.2, 0.9} {
		change(20000, deleted)
		prefix := []string{"", "1", "42"}[round%3]
		wanted, seen, order := maps.Clone(model), map[string][]byte{}, []string{}
		maps.DeleteFunc(wanted, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
		err := disk.Scan(prefix, func(key string, value []byte) error {
			if seen[key], order = value, append(order, key); len(order)%20 == 1 {
				change(20, 0.5)
			}
			now, err := disk.Get(key)
			if !bytes.Equal(now, model[key]) || (now == nil) != (model[key] == nil) {
				t.Errorf("%s is not as last written", key)
			}
			return err
		})
		if err != nil || !maps.EqualFunc(seen, wanted, bytes.Equal) || len(order) != len(seen) || !slices.IsSorted(order) {
			t.Fatalf("round %d saw %d keys of %d: %v", round, len(order), len(wanted), err)
		}
	}
	disk.Close()
	reopenAndWrite(t, path)
}

func TestAReadBesideAWriteIsNotTakenForDamage(t *testing.T) {
	disk, _ := unsyncedDisk(t)
	written := make(chan error, 1)
	go func() {
		var err error
		for count := range uint64(3000) {
			err = errors.Join(err, disk.Write(map[string][]byte{"count": bigEndian(count)}))
		}
		written <- err
	}()
	for last := []byte(nil); len(written) == 0; {
		count, err := disk.Get("count")
		if err != nil || bytes.Compare(count, last) < 0 {
			t.Fatalf("read %v after %v: %v", count, last, err)
		}
		last = count
	}
	if err := <-written; err != nil {
		t.Fatal(err)
	}
}

func BenchmarkDiskReadsAndWrites100Keys(b *testing.B) {
	disk, _ := unsyncedDisk(b)
	all := map[string][]byte{}
	for key := range 100_000 {
		all[fmt.Sprint(key)] = make([]byte, 50)
	}
	err := disk.Write(all)
	for b.Loop() {
		changes := map[string][]byte{}
		for range 100 {
			key := fmt.Sprint(rand.IntN(len(all)))
			changes[key], _ = disk.Get(key)
		}
		err = errors.Join(err, disk.Write(changes))
	}
	if err != nil {
		b.Fatal(err)
	}
}
