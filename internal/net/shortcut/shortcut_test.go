package shortcut

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A site is a server of one connection, for a bubble of synctest. The shortcut takes the paths that begin with /short.
type site struct {
	client    net.Conn
	accepts   chan net.Conn
	shortened atomic.Int32
	idle      atomic.Int32 // how often ConnState has heard that
}

func (s *site) Accept() (net.Conn, error) {
	if c, ok := <-s.accepts; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}
func (s *site) Close() error   { close(s.accepts); return nil }
func (s *site) Addr() net.Addr { return s.client.RemoteAddr() }

func newSite(t *testing.T, short bool) *site {
	client, served := net.Pipe()
	s := &site{client: client, accepts: make(chan net.Conn, 1)}
	s.accepts <- served
	server := &http.Server{
		// If the first two ended at the same instant, net/http would choose between them at random.
		ReadTimeout: time.Hour, WriteTimeout: 2 * time.Hour, IdleTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				s.idle.Add(1)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.RequestURI == "/wait" { // meanwhile net/http reads one byte of the next request
				time.Sleep(2 * longestWrite)
			} else if r.RequestURI == "/panic" {
				panic(r.RequestURI)
			}
			w.Header().Set("Content-Type", "text/plain")
			io.WriteString(w, r.RequestURI)
		}),
	}
	if short {
		go Serve(server, s, s.answer)
	} else {
		go server.Serve(s)
	}
	t.Cleanup(func() { client.Close(); time.Sleep(time.Hour); server.Close() })
	return s
}

func (s *site) answer(path string, spare []byte) (string, []byte) {
	if path == "/panic" {
		panic(path)
	} else if !strings.HasPrefix(path, "/short") || strings.Contains(path, "%") {
		return "", nil
	}
	s.shortened.Add(1)
	return "Content-Type: text/plain\r\n", append(spare, path...)
}

// play sends a script, in packets that end at each "|". It fails unless every byte that comes back is
// what net/http alone would send, and returns how many requests the shortcut has answered.
func play(t *testing.T, script string) (shortened int) {
	var heard [2][]byte
	for i := range heard {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, i == 1)
			go func() {
				for packet := range strings.FieldsFuncSeq(script, func(r rune) bool { return r == '|' }) {
					io.WriteString(s.client, packet)
					synctest.Wait()
				}
			}()
			heard[i], _ = io.ReadAll(s.client)
			shortened = int(s.shortened.Load())
		})
	}
	if string(heard[0]) != string(heard[1]) {
		t.Fatalf("to %q\nnet/http says %q,\nand the shortcut %q", script, heard[0], heard[1])
	}
	return shortened
}

func get(path string, fields ...string) string {
	return strings.Join(append([]string{"GET " + path + " HTTP/1.1", "Host: a.example"}, fields...), "\r\n") + "\r\n\r\n"
}

var (
	short = get("/short")
	// Each follows a first request, and is followed by a short one. The number counts what the shortcut answers.
	scripts = []struct {
		text      string
		shortened int
	}{
		{short, 2},
		{get("/short", "User-Agent: x", "Connection: keep-alive"), 2},
		{short + "|" + get("/other"), 2},
		{short + "|" + get("/wait") + "|" + short, 2},
		{short + get("/short2"), 1},
		{short[:9] + "|" + short[9:], 1},
		{get("/wait") + "|X", 0},
		{short + "X", 0},
		{short + "GET /other HTTP/1.1\r\nAccept: ", 0},
		{get("/short", fmt.Sprint("Content-Length: ", len(short))) + "|" + short, 0},
		{get("/short", "Transfer-Encoding: chunked") + fmt.Sprintf("|%x\r\n|%s|\r\n0\r\n\r\n", len(short), short), 0},
		{get("/short", "Accept: x\nContent-Length: 3"), 0},
		{get("/short", "Accept: "+strings.Repeat("x", maxPending)), 0},
		{get("/short", "Connection: close"), 0},
		{get("/short", "Expect: much"), 0},
		{get("/short", "Host: b.example"), 0},
		{get("/short", "Accept"), 0},
		{get("/short x"), 0},
		{get("/panic"), 0},
		{"GET /short HTTP/1.1\r\n\r\n", 0},
		{strings.Replace(short, "a.example", "a/b", 1), 0},
		{strings.Replace(short, "1.1", "1.0", 1), 0},
		{strings.Replace(short, "GET", "HEAD", 1), 0},
	}
)

func TestOnlyAPlainRequestThatComesAloneIsTaken(t *testing.T) {
	for _, s := range scripts {
		if got := play(t, short+"|"+s.text+"|"+short); got != s.shortened {
			t.Errorf("with %.200q it took %d requests, and not %d", s.text, got, s.shortened)
		}
	}
}

func TestNobodyCanTellTheShortcut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		script := short
		for range 4 {
			script += "|" + scripts[random.IntN(1+random.IntN(len(scripts)))].text
		}
		for range random.IntN(3) {
			at := random.IntN(len(script))
			script = script[:at] + []string{"", "|", " ", "\n", "\r\n", ":", "\x00"}[random.IntN(7)] + script[at+random.IntN(2):]
		}
		play(t, script)
	}
}

func FuzzShortcut(f *testing.F) {
	for _, s := range scripts {
		f.Add(s.text)
	}
	f.Fuzz(func(t *testing.T, script string) { play(t, short+"|"+script+"|"+short) })
}

func TestOnlyAStillConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, answer := newSite(t, true), make([]byte, 1000)
		for i := range 10 {
			time.Sleep(50 * time.Second)
			io.WriteString(s.client, short)
			if _, err := s.client.Read(answer); err != nil {
				t.Fatalf("request %d: %v", i, err)
			}
		}
		began := time.Now()
		if _, err := s.client.Read(answer); err != io.EOF || time.Since(began) != time.Minute || s.idle.Load() != 10 {
			t.Errorf("%v after %v, and it was idle anew %d times", err, time.Since(began), s.idle.Load())
		}
	})
}

func TestAReaderThatTakesNothingIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, true)
		for _, request := range []string{short, short, get("/other")} {
			io.WriteString(s.client, request)
			s.client.Read(make([]byte, 1000))
			synctest.Wait()
		}
		io.WriteString(s.client, short)
		s.client.SetDeadline(time.Now().Add(longestWrite + 1))
		if _, err := io.WriteString(s.client, short); err == nil || os.IsTimeout(err) {
			t.Errorf("the connection is still open: %v", err)
		}
	})
}
