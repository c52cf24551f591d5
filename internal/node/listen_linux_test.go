package node

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

// F2206
func TestReadersLeaveDescriptorsForSubmittersAndFiles(t *testing.T) {
	var was syscall.Rlimit
	testnet.Must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	testnet.Must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: was.Max}))
	most := newReaderLimiter(16384, 1, nil).most
	testnet.Must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was))
	if left := 1024 - 2*most; left < 256 || most < 256 {
		t.Errorf("readers and a token may each have %d connections, which leaves %d descriptors", most, left)
	}
}

func secureListener(t *testing.T) net.Listener {
	sample := httptest.NewTLSServer(nil)
	sample.Close()
	pair, file := sample.TLS.Certificates[0], filepath.Join(t.TempDir(), "tls.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testnet.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})...)
	testnet.Must(0, os.WriteFile(file, text, 0o600))
	l := testnet.Must(listenTLS(config.HTTPS{Listen: "127.0.0.1:0", Certificate: file, Key: file}, slog.Default()))
	t.Cleanup(func() { l.Close() })
	return l
}

// F2246
func TestTheKernelHoldsLittleForAReaderOverTLS(t *testing.T) {
	l := secureListener(t)
	defer testnet.Must(net.Dial("tcp", l.Addr().String())).Close()
	conn := testnet.Must(l.Accept()).(*tls.Conn).NetConn().(*net.TCPConn)
	defer conn.Close()
	testnet.Must(conn.SyscallConn()).Control(func(fd uintptr) {
		if most, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); most != 64<<10 {
			t.Errorf("the limit is %d: %v", most, err)
		}
	})
}

// F2254
func TestABareConnectionToTheTLSPortIsNotLogged(t *testing.T) {
	var logged bytes.Buffer
	l, closed := secureListener(t), make(chan struct{})
	server := newServer(t.Context(), nil, slog.New(slog.NewTextHandler(&logged, nil)))
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			close(closed)
		}
	}
	go server.Serve(l)
	testnet.Must(net.Dial("tcp", l.Addr().String())).Close()
	if <-closed; logged.Len() > 0 {
		t.Error(&logged)
	}
	if server.ErrorLog.Print("http: Accept error"); logged.Len() == 0 {
		t.Error("the server's own trouble is not logged")
	}
}
