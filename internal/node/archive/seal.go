package archive

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
)

// A bad page can make bbolt hang, or overflow the stack. So an index that is closed gets a seal: a small file with the
// ledger's head and the checksum of the whole index. An index without a seal that fits both is never opened.

const sealSuffix = ".seal"

func (x *index) seal() error {
	seal, err := x.fittingSeal()
	if err != nil {
		return err
	}
	return os.WriteFile(x.path+sealSuffix, []byte(seal), 0o600) // one that is torn or lost fits nothing
}

// unseal removes the seal, and the index too unless that fitted. It must come before the ledger moves.
func (x *index) unseal() error {
	stored, _ := os.ReadFile(x.path + sealSuffix)
	doomed := []string{x.path + sealSuffix}
	if seal, err := x.fittingSeal(); err != nil || seal != string(stored) {
		doomed = append(doomed, x.path)
	}
	for _, path := range doomed {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (x *index) fittingSeal() (string, error) {
	file, err := os.Open(x.path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	sum := crc32.NewIEEE()
	size, err := io.Copy(sum, file)
	return fmt.Sprintf("%s\n%s%d %x\n", bucket, x.ledger.Head().Checkpoint.Text(), size, sum.Sum32()), err
}
