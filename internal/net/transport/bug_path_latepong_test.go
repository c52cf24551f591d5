package transport

import (
	"crypto"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/knownbug"
)

// A recordingLink stands between two replicas. It keeps a copy of each sealed packet that the
// second sends, and can hold back one of the size of a pong. It has no key.
type recordingLink struct {
	asFirst, asSecond tap // where each seems to be

	mu       sync.Mutex
	holding  bool
	held     []byte
	recorded [][]byte
}

func newRecordingLink(t *testing.T, first, second *testNode) *recordingLink {
	l := &recordingLink{asFirst: newTap(t), asSecond: newTap(t)}
	pass := func(in, out tap, to *testNode, keep func([]byte) bool) {
		for address := to.addr(); ; {
			packet := make([]byte, 1500)
			n, err := in.Read(packet)
			if err != nil {
				return
			}
			if !keep(packet[:n]) {
				out.WriteToUDPAddrPort(packet[:n], address)
			}
		}
	}
	go pass(l.asSecond, l.asFirst, second, func([]byte) bool { return false })
	go pass(l.asFirst, l.asSecond, first, func(packet []byte) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.holding && len(packet) == overhead+1+16 {
			l.holding, l.held = false, packet
			return true
		}
		if packet[0] == versionByte {
			l.recorded = append(l.recorded, packet)
		}
		return false
	})
	return l
}

// L9 says that a recording is never shown again between replicas, "since an old acknowledgement
// could speak for a disk that has since been rolled back". But any pong that is still awaited
// makes its life the peer's, with an empty window. The pings that prove a new life do not retire
// those of the pacer's probes. So one pong that comes late brings the old life back, and all that
// was sent in it after that pong is delivered a second time.
func TestBugALatePongReopensAReplicasOldLife(t *testing.T) {
	if knownbug.Open(t, "F51") {
		return
	}
	for name, late := range map[string]bool{"control, the pong is lost": false, "the pong comes late": true} {
		t.Run(name, func(t *testing.T) {
			address, dir := freeAddress(), t.TempDir()
			config := Config{Self: core.Replica(address), Listen: address, Authority: []crypto.Signer{network.Authority.PrivateKey()}}
			leader, follower := replica(t), startIn(t, dir, config)
			awaitFile(t, dir, keyFile)
			l := newRecordingLink(t, leader, follower)
			leader.Locate(follower.self, l.asSecond.LocalAddr().String())
			follower.Locate(leader.self, l.asFirst.LocalAddr().String())
			follower.insist(t, leader, datagram(1))
			leader.insist(t, follower, datagram(1))
			time.Sleep(3 * pingEvery) // until the two have nothing more to prove

			l.mu.Lock()
			l.holding, l.recorded = true, nil
			l.mu.Unlock()
			leader.Probe(follower.self)
			eventually(t, "the pong is held", func() bool { l.mu.Lock(); defer l.mu.Unlock(); return l.held != nil })
			acknowledgement := datagram(2)
			follower.Send(acknowledgement, leader.self)
			leader.await(t, follower, acknowledgement)
			l.mu.Lock()
			pong, recording := l.held, slices.Clone(l.recorded)
			l.mu.Unlock()

			follower.Close()
			follower = startIn(t, dir, config)
			follower.Locate(leader.self, l.asFirst.LocalAddr().String())
			follower.insist(t, leader, datagram(3)) // the leader has now proved the new life

			if late {
				recording = append([][]byte{pong}, recording...)
			}
			for _, packet := range recording {
				l.asSecond.WriteToUDPAddrPort(packet, leader.addr())
			}
			for timeout := time.After(time.Second); ; {
				select {
				case d := <-leader.Urgent():
					if reflect.DeepEqual(d.Message, acknowledgement) {
						t.Fatal("a message from before the follower's restart was delivered a second time, after it")
					}
				case <-timeout:
					return
				}
			}
		})
	}
}
