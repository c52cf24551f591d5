package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// An index lists the statements that edit each name. It is made from the ledger alone, so one that is lost or damaged is made anew.
//
// Its keys are a name in wire format, which begins no other, and a statement's number. bbolt has no checksums over
// them. So the file is opened only if it is as it was closed (seal.go), and each key vouches for the next (chain.go).
type index struct {
	path   string
	ledger *ledger.Ledger

	mu sync.RWMutex // held for reading by whoever uses db, and for writing to replace it
	db *bbolt.DB    // nil until the first update, and after damage
}

const (
	indexFile = "edited.db"
	// A transaction holds its pages in memory, so it takes at most so many keys. An update reads so many statements.
	keysAtOnce, statementsAtOnce = 50_000, 20_000
	// indexWait is how long a reader waits for the index to reach a statement.
	indexWait = 4 * time.Second
)

var (
	bucket = []byte("edited/v2")

	errDamaged = errors.New("the index is damaged, and will be made anew")
	errBehind  = errors.New("this archive's index has not come that far: try again, or ask another")
	errTooMany = fmt.Errorf("over %d of those statements edit that name: ask about fewer", client.MaxEdited)
)

// guarded returns errDamaged for a panic or a fault, which is how bbolt meets a bad page.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: %v", errDamaged, r)
		}
	}()
	return use()
}

// use runs a transaction, and throws the index away if that finds it damaged.
func (x *index) use(begin func(*bbolt.DB, func(*bbolt.Tx) error) error, work func(chain) error) error {
	x.mu.RLock()
	db, err := x.db, errBehind
	if db != nil {
		err = guarded(func() error { return begin(db, func(tx *bbolt.Tx) error { return work(chain{tx.Bucket(bucket)}) }) })
	}
	if x.mu.RUnlock(); errors.Is(err, errDamaged) {
		x.mu.Lock()
		defer x.mu.Unlock()
		if x.db == db {
			go guarded(db.Close) // a panic may have left its locks held
			x.db, err = nil, errors.Join(err, os.Remove(x.path))
		}
	}
	return err
}

func (x *index) open() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.db != nil {
		return nil
	}
	var db *bbolt.DB
	err := guarded(func() (err error) {
		if db, err = bbolt.Open(x.path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType}); err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		return db.Update(beginChain)
	})
	if err == nil {
		x.db = db
	} else if db != nil {
		go guarded(db.Close)
	}
	if errors.Is(err, errDamaged) {
		return errors.Join(err, os.Remove(x.path))
	}
	return err
}

func (x *index) close() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	db := x.db
	if x.db = nil; db == nil {
		return nil
	}
	// This writes the list of free pages afresh, which is read only at a start.
	sound := guarded(func() error { return db.Update(beginChain) }) == nil
	if err := guarded(db.Close); err != nil || !sound {
		return err
	}
	return x.seal()
}

func keyOf(name []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(name)+8), name...), number)
}

// update takes the index to the ledger's head, or to the first statement that the ledger lacks.
func (x *index) update(ctx context.Context) error {
	var at uint64
	err := x.open()
	if err == nil {
		err = x.use((*bbolt.DB).View, func(c chain) (err error) { at, err = c.reached(); return err })
	}
	for head := x.ledger.Head().Number; err == nil && at < head && ctx.Err() == nil; {
		var keys [][]byte
		var lacking error
		for last := min(head, at+statementsAtOnce); at < last && len(keys) < keysAtOnce && lacking == nil; {
			if keys, lacking = x.appendKeys(keys, at+1); lacking == nil {
				at++
			}
		}
		err = cmp.Or(x.add(ctx, keys, at), lacking)
	}
	return err
}

func (x *index) appendKeys(keys [][]byte, number uint64) ([][]byte, error) {
	statement, err := x.ledger.Parsed(number)
	if err != nil || statement.PayloadSize() == 0 {
		return keys, err
	}
	payload, err := x.ledger.Payload(number)
	if err != nil {
		return keys, err
	}
	var last []byte
	err = snapshot.EditedNames(statement.ChangesIn(payload), func(name []byte, _ snapshot.Op) {
		if !bytes.Equal(name, last) {
			keys, last = append(keys, keyOf(name, number)), name
		}
	})
	return keys, err
}

// add stores keys, and with the last of them that the index is whole up to a statement.
func (x *index) add(ctx context.Context, keys [][]byte, upTo uint64) error {
	slices.SortFunc(keys, bytes.Compare)
	for some := range slices.Chunk(append(keys, reachedKey), keysAtOnce) {
		err := x.use((*bbolt.DB).Update, func(c chain) error {
			for _, key := range some {
				if bytes.Equal(key, reachedKey) {
					return c.setReached(upTo)
				} else if err := c.insert(key); err != nil {
					return err
				}
			}
			return nil
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// list returns a line for each statement from first to last that edits a name.
func (x *index) list(name snapshot.Name, first, last uint64) (lines []byte, err error) {
	err = x.use((*bbolt.DB).View, func(c chain) error {
		if reached, err := c.reached(); err != nil || reached < last {
			return cmp.Or(err, errBehind)
		}
		count := 0
		return c.each(keyOf([]byte(name), first), keyOf([]byte(name), last), func(key []byte) error {
			if count++; count > client.MaxEdited {
				return errTooMany
			}
			lines = fmt.Appendln(lines, binary.BigEndian.Uint64(key[len(name):]))
			return nil
		})
	})
	return lines, err
}

// ServeHTTP answers /edited/{first}/{last}/{name...}.
func (x *index) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "public, max-age=1") // also a refusal, or a cache would pass those one at a time
	first, badFirst := strconv.ParseUint(r.PathValue("first"), 10, 62)
	last, badLast := strconv.ParseUint(r.PathValue("last"), 10, 62)
	name, badName := snapshot.ParseName(cmp.Or(r.PathValue("name"), "."))
	if cmp.Or(badFirst, badLast, badName) != nil {
		http.Error(w, "ask for /edited/FIRST/LAST/NAME", http.StatusNotFound)
		return
	}
	lines, err := x.list(name, first, last)
	for began := time.Now(); err == errBehind && time.Since(began) < indexWait && r.Context().Err() == nil; {
		time.Sleep(50 * time.Millisecond)
		lines, err = x.list(name, first, last)
	}
	switch err {
	case nil:
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Write(lines)
	case errTooMany:
		http.Error(w, err.Error(), http.StatusBadRequest)
	default: // any other error may name the archive's files
		http.Error(w, errBehind.Error(), http.StatusServiceUnavailable)
	}
}
