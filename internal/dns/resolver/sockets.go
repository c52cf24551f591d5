package resolver

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

// Any account can listen on a port while "halden resolver" is down. So halden-anchors asks only by
// Unix sockets, in a folder that no other account can write. See journal/closing-a-log.md.

// SocketsVariable names that folder in the environment.
const SocketsVariable = "HALDEN_SOCKETS"

// The sockets in that folder. They serve the same as the two ports.
const DNSSocket, HTTPSocket = "dns.sock", "http.sock"

// ListenIn opens a socket in the folder, in place of one that a crash has left.
func ListenIn(folder, socket string) (net.Listener, error) {
	path := filepath.Join(folder, socket)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", SocketsVariable, err)
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", SocketsVariable, err)
	}
	// halden-anchors is root without root's rights, so the mode applies to it.
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
