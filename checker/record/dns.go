package record

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"halden.example/review/format"
)

// The servers that are not nodes, as a record names them.
const (
	Resolver  = "resolver" // halden resolver
	DNSServer = "dns"      // the DNS server that it feeds
	Primary   = "primary"  // the hidden primary that the authority follows
	Archive   = "archive"  // wherever a pruned node has sent a reader
)

// watchLastHop asks the resolver whether it is ready, and then the DNS server for its whole zone.
// Unbound gives no transfers, so it is asked for the SOA record, and then for those that change.
func (r *recorder) watchLastHop() {
	for count := 0; r.sleep(time.Second); count++ {
		r.exchange(r.Resolver, Exchange{Server: Resolver, Path: "/readyz"})
		if r.Unbound == "" {
			r.transfer(DNSServer, r.DNS)
			continue
		}
		r.flush()
		r.question(".", format.TypeSOA)
		r.question(r.Name, format.TypeTXT)
		r.question(Forced+r.Name, format.TypeTXT)
		r.question(delegation(count), format.TypeDS)
	}
}

// flush empties Unbound's cache, so that it answers from its copy of the zone.
func (r *recorder) flush() {
	if conn, err := net.Dial("unix", r.Unbound); err == nil {
		conn.SetDeadline(time.Now().Add(timeout))
		io.WriteString(conn, "UBCT1 flush_zone .\n")
		io.Copy(io.Discard, conn)
		conn.Close()
	}
}

// question records a reply under /dns/NAME/TYPE. It asks for recursion, and for the AD bit.
func (r *recorder) question(name string, kind uint16) {
	e := Exchange{Server: DNSServer, Path: fmt.Sprint("/dns/", name, "/", kind), Began: time.Now().UnixMilli()}
	err := converse(r.DNS, message(0x0120, name, kind), func(reply []byte) (bool, error) {
		e.Body = reply
		return true, nil
	})
	r.conclude(e, err)
}

// transfer asks for the root zone by AXFR (RFC 5936). It records, under
// /axfr/SERIAL, only the root that a snapshot of the zone would have.
func (r *recorder) transfer(server, address string) {
	const typeAXFR = 252
	e := Exchange{Server: server, Began: time.Now().UnixMilli()}
	var zone format.Zone
	err := converse(address, message(0, ".", typeAXFR), func(reply []byte) (bool, error) {
		err := zone.Add(reply)
		return zone.Complete(), err
	})
	snapshot := zone.Snapshot()
	root := snapshot.Root()
	e.Path, e.Body = fmt.Sprint("/axfr/", snapshot.Serial()), root[:]
	r.conclude(e, err)
}

// conclude records an exchange that was not by HTTP.
func (r *recorder) conclude(e Exchange, err error) {
	if e.Status = http.StatusOK; err != nil {
		e.Status, e.Body, e.Error = 0, nil, err.Error()
	}
	r.write(e)
}

// message makes a DNS message with one question. The records, if any, are those of an update (RFC 2136).
func message(flags uint16, name string, kind uint16, records ...[]byte) []byte {
	header, _ := binary.Append(nil, binary.BigEndian, []uint16{1, flags, 1, 0, uint16(len(records)), 0})
	question := binary.BigEndian.AppendUint16([]byte(format.WireName(name)), kind)
	return slices.Concat(header, question, []byte{0, 1}, slices.Concat(records...))
}

// converse sends a DNS message by TCP, and hands replies to take until that is done.
func converse(address string, query []byte, take func(reply []byte) (done bool, err error)) error {
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	_, err = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(query))), query...))
	for done := false; err == nil && !done; {
		var size uint16
		if err = binary.Read(conn, binary.BigEndian, &size); err != nil {
			break
		}
		reply := make([]byte, size)
		if _, err = io.ReadFull(conn, reply); err == nil {
			done, err = take(reply)
		}
	}
	return err
}
