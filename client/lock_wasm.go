package client

import "sync"

var locks sync.Map // of paths to mutexes

// lockFile can lock no file here, and so keeps out only the clients of this process.
func lockFile(path string) (unlock func(), err error) {
	lock, _ := locks.LoadOrStore(path, new(sync.Mutex))
	mu := lock.(*sync.Mutex)
	mu.Lock()
	return mu.Unlock, nil
}
