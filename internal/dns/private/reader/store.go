package reader

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"
	"unique"

	"golang.org/x/crypto/cryptobyte"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The keys are JSON. The passes are a list in which each item begins with a byte: a key, which holds for the
// items after it, or a pass and its name after a byte of length.
const (
	keysName, keysFormat     = "pass-keys", "halden-pass-keys/v1"
	passesName, passesFormat = "passes", "halden-passes/v1"

	itemKey, itemProven, itemUnproven = 0, 1, 2
)

// seenEvery is how far the stored time of the last head may lag. After a crash, a registry can backdate an announcement by as much.
const seenEvery = 30 * time.Minute

func (r *Reader) load() error {
	if r.config.Store == nil {
		return nil
	}
	data, err := r.read(keysName, keysFormat)
	if err == nil {
		err = json.Unmarshal(data, &r.keys)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the file %s, which remembers the log's keys for passes, cannot be read: remove it to trust the present key: %w", keysName, err)
	}
	r.saved = r.keys
	data, _ = r.read(passesName, passesFormat) // the oracle gives lost passes again
	r.passes.decode(data)
	return nil
}

func (r *Reader) read(name, format string) ([]byte, error) {
	sealed, err := r.config.Store.Load(name)
	if err != nil {
		return nil, err
	}
	return disk.Unseal(format, sealed)
}

// SaveKeys stores the memory of the log's keys, if that is due. Call it often.
func (r *Reader) SaveKeys() error {
	r.writing.Lock()
	defer r.writing.Unlock()
	r.mu.Lock()
	keys := r.keys
	r.mu.Unlock()
	isSame := keys.Key == r.saved.Key && keys.Next.Key == r.saved.Next.Key
	if r.config.Store == nil || isSame && keys.Seen.Sub(r.saved.Seen) < seenEvery {
		return nil
	}
	data, err := json.Marshal(keys)
	if err == nil {
		err = r.config.Store.Save(keysName, disk.Seal(keysFormat, data))
	}
	if err != nil {
		return fmt.Errorf("saving the keys for passes: %w", err)
	}
	r.saved = keys
	return nil
}

// Save is [Reader.SaveKeys], and also stores the passes if there are new ones.
func (r *Reader) Save() error {
	err := r.SaveKeys()
	if err != nil || r.config.Store == nil {
		return err
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	if !r.passes.setChanged(false) {
		return nil
	}
	err = r.config.Store.Save(passesName, disk.Seal(passesFormat, r.passes.encode()))
	if err != nil {
		r.passes.setChanged(true)
		return fmt.Errorf("saving the passes: %w", err)
	}
	return nil
}

func (c *passCache) setChanged(changed bool) (was bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was, c.changed = c.changed, changed
	return was
}

func (c *passCache) encode() (data []byte) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	byKey := map[unique.Handle[private.Key]][]byte{}
	for item, p := range map[byte]pool{itemProven: c.proven, itemUnproven: c.unproven} {
		for of, pass := range p.passes {
			list := append(append(byKey[of.key], item), pass[:]...)
			byKey[of.key] = append(append(list, byte(len(of.name))), of.name...)
		}
	}
	for handle, list := range byKey {
		key := handle.Value()
		data = append(append(append(data, itemKey), key[:]...), list...)
	}
	return data
}

// decode takes what encode has written, up to any fault.
func (c *passCache) decode(data cryptobyte.String) {
	pools := map[byte]*pool{itemProven: &c.proven, itemUnproven: &c.unproven}
	var key private.Key
	var item byte
	for data.ReadUint8(&item) {
		if item == itemKey && data.CopyBytes(key[:]) {
			continue
		}
		var pass private.Pass
		var name cryptobyte.String
		if pools[item] == nil || !data.CopyBytes(pass[:]) || !data.ReadUint8LengthPrefixed(&name) {
			return
		}
		pools[item].put(passName{unique.Make(key), snapshot.Name(name)}, pass)
	}
}
