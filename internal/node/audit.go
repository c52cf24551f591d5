package node

import (
	"errors"
	"fmt"
	"os"
)

// appendAudit adds text to a witness's audit log, at the start of a line. It opens the
// file each time, since that may have been rotated. One write keeps a line whole through a kill.
func appendAudit(path, text string) error {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("opening the audit log: %w", err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || text == "" {
		return err
	}
	if last := []byte{0}; info.Size() > 0 { // a power cut may have torn the last line
		if _, err := f.ReadAt(last, info.Size()-1); err == nil && last[0] != '\n' {
			text = "\n" + text
		}
	}
	written, err := f.WriteString(text)
	if err != nil && written > 0 { // the disk is full
		err = errors.Join(err, f.Truncate(info.Size()))
	}
	return err
}
