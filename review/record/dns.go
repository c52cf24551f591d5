package record

import (
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"time"

	"halden.example/review/format"
)

// The servers of the last hop, as a record names them.
const (
	Resolver  = "resolver" // halden resolver
	DNSServer = "dns"      // the DNS server that it feeds
)

// watchLastHop asks the resolver whether it is ready, and then the DNS server for its whole
// zone. Of that it records only the root that a snapshot of it would have.
func (r *recorder) watchLastHop() {
	for r.sleep(time.Second) {
		r.exchange(r.Resolver, Exchange{Server: Resolver, Path: "/readyz"})
		e := Exchange{Server: DNSServer, Path: "/axfr", Began: time.Now().UnixMilli()}
		if root, err := transfer(r.DNS); err != nil {
			e.Error = err.Error()
		} else {
			e.Status, e.Body = http.StatusOK, root[:]
		}
		r.write(e)
	}
}

// transfer asks for the root zone by AXFR (RFC 5936).
func transfer(address string) (format.Hash, error) {
	const query = "\x00\x11" + "\x00\x01\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00" + "\x00\x00\xfc\x00\x01"
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return format.Hash{}, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	_, err = io.WriteString(conn, query)
	var zone format.Zone
	for err == nil && !zone.Complete() {
		var size uint16
		if err = binary.Read(conn, binary.BigEndian, &size); err != nil {
			break
		}
		message := make([]byte, size)
		if _, err = io.ReadFull(conn, message); err == nil {
			err = zone.Add(message)
		}
	}
	return zone.Root(), err
}
