package slack

import (
	"io"
	"os"
	"time"
)

// Watch calls signalled each time that the kernel signals on fd, a counter that does not
// block, such as an eventfd or a timerfd. Go's poller is woken by each increment, so
// the count need never be read. Closing the result, or an error, closes fd.
func Watch(fd int, name string, signalled func()) (io.Closer, error) {
	file := os.NewFile(uintptr(fd), name)
	if err := file.SetReadDeadline(time.Time{}); err != nil { // Go cannot poll it
		file.Close()
		return nil, err
	}
	raw, _ := file.SyscallConn() // it fails only on a nil file
	go raw.Read(func(uintptr) bool {
		signalled()
		return false
	})
	return file, nil
}
