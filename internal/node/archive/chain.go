package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/bbolt"

	"halden.example/halden/internal/store/disk"
)

// A chain is a set of keys in which the value of each is a checksum of it and the next. So
// whoever reads or extends a stretch of it notices a key there that has changed, come or gone.
//
// No name begins like its two ends. The value of the last is the sealed number of the last statement that is whole.
type chain struct{ bucket *bbolt.Bucket }

var firstKey, reachedKey = []byte{0}, []byte("\xffreached")

func link(key, next []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, disk.Checksum(slices.Concat(key, next)))
}

// beginChain makes an empty chain, unless there is one.
func beginChain(tx *bbolt.Tx) error {
	if tx.Bucket(bucket) != nil {
		return nil
	}
	b, err := tx.CreateBucket(bucket)
	if err != nil {
		return err
	}
	return errors.Join(b.Put(firstKey, link(firstKey, reachedKey)), chain{b}.setReached(0))
}

func (c chain) setReached(number uint64) error {
	return c.bucket.Put(reachedKey, disk.Seal("", keyOf(nil, number)))
}

func (c chain) reached() (uint64, error) {
	number, err := disk.Unseal("", c.bucket.Get(reachedKey))
	if err != nil || len(number) != 8 {
		return 0, errDamaged
	}
	return binary.BigEndian.Uint64(number), nil
}

// around returns the last key below one and the key after that, with a cursor at the second.
func (c chain) around(key []byte) (cursor *bbolt.Cursor, below, next, nextValue []byte, err error) {
	cursor = c.bucket.Cursor()
	cursor.Seek(key)
	below, value := cursor.Prev()
	next, nextValue = cursor.Next()
	if !linked(below, value, next) || bytes.Compare(below, key) >= 0 || bytes.Compare(key, next) > 0 {
		err = errDamaged
	}
	return cursor, below, next, nextValue, err
}

func linked(key, value, next []byte) bool {
	return max(len(key), len(next)) <= bbolt.MaxKeySize && bytes.Equal(value, link(key, next))
}

func (c chain) insert(key []byte) error {
	_, below, next, _, err := c.around(key)
	if err != nil || bytes.Equal(key, next) {
		return err
	}
	return errors.Join(c.bucket.Put(key, link(key, next)), c.bucket.Put(below, link(below, key)))
}

// each visits the keys from first to last.
func (c chain) each(first, last []byte, visit func(key []byte) error) error {
	cursor, _, key, value, err := c.around(first)
	for err == nil && bytes.Compare(key, last) <= 0 {
		next, nextValue := cursor.Next()
		if !linked(key, value, next) {
			return errDamaged
		}
		key, value, err = next, nextValue, visit(key)
	}
	return err
}
